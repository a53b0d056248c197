/* The arguments of `fold`, which _native.c and _lossless.c both define. Include Python.h first. */

typedef struct {
    Py_buffer payload;
    float weight;
} Term;

#ifndef OMIT_PYTHON_INTERFACE

typedef struct {
    Py_buffer output, parent; /* `parent.obj` and `parent.buf` are NULL for None */
    Term *terms;
    Py_ssize_t term_count, value_count;
} Fold;

/* Completes a zeroed `fold` whose `output` is set. Returns 0 after setting an exception.
 * `close_fold` must follow in either case. */
static int open_fold(Fold *fold, PyObject *parent, PyObject *term_tuple) {
    if (parent != Py_None && PyObject_GetBuffer(parent, &fold->parent, PyBUF_SIMPLE)) return 0;
    fold->value_count = fold->output.len / 4;
    Py_ssize_t size = parent == Py_None || fold->output.len % 4 ? fold->output.len : fold->parent.len;
    if (size != 4 * fold->value_count) {
        PyErr_Format(PyExc_ValueError, "a buffer of %zd bytes does not hold %zd values", size,
                     fold->value_count);
        return 0;
    }
    if (!(fold->terms = PyMem_Calloc((size_t)PyTuple_Size(term_tuple), sizeof(Term)))) {
        PyErr_NoMemory();
        return 0;
    }
    fold->term_count = PyTuple_Size(term_tuple);
    for (Py_ssize_t i = 0; i < fold->term_count; i++) {
        PyObject *payload;
        if (!PyArg_Parse(PyTuple_GetItem(term_tuple, i), "(Of)", &payload, &fold->terms[i].weight) ||
            PyObject_GetBuffer(payload, &fold->terms[i].payload, PyBUF_SIMPLE))
            return 0;
    }
    return 1;
}

/* Releases every buffer. Returns None, or NULL if an exception is set. */
static PyObject *close_fold(Fold *fold) {
    for (Py_ssize_t i = 0; i < fold->term_count; i++) PyBuffer_Release(&fold->terms[i].payload);
    PyMem_Free(fold->terms);
    PyBuffer_Release(&fold->parent);
    PyBuffer_Release(&fold->output);
    return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
}
#endif
