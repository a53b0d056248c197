/* `read_ranges` of direct_io.py. It releases the GIL once, not for each of about 20 system calls.
 * See journal/commit-cost.md.
 */
#define Py_LIMITED_API 0x030B0000
#include <Python.h>

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#ifndef O_DIRECT
#define O_DIRECT 0
#endif

enum { ALIGNMENT_BYTES = 4096, MAX_RANGE_COUNT = 32, WHOLE_FILE = -1 };

typedef struct {
    const char *path;
    Py_ssize_t offset, size, start; /* `start` is the index of its first byte in the output */
} Range;

/* Reads the blocks of `range` to index `*end` of `output`, and advances that. Returns 0 on failure. */
static int read_blocks(int descriptor, Range *range, const Py_buffer *output, Py_ssize_t *end) {
    if (range->size == WHOLE_FILE) {
        struct stat status;
        if (fstat(descriptor, &status)) return 0;
        range->size = status.st_size;
#ifdef POSIX_FADV_DONTNEED /* some file systems serve even a direct read from the cache */
        if (posix_fadvise(descriptor, 0, 0, POSIX_FADV_DONTNEED)) return 0;
#endif
    }
    if (range->offset < 0 || range->size < 0 || range->size > output->len) return 0;
    const Py_ssize_t padding = range->offset % ALIGNMENT_BYTES, size = padding + range->size;
    const Py_ssize_t aligned_size = (size + ALIGNMENT_BYTES - 1) / ALIGNMENT_BYTES * ALIGNMENT_BYTES;
    if (aligned_size > output->len - *end) return 0;
    char *target = (char *)output->buf + *end;
    range->start = *end + padding;
    *end += aligned_size;
    return pread(descriptor, target, (size_t)aligned_size, range->offset - padding) >= size;
}

static PyObject *read_ranges(PyObject *module, PyObject *arguments) {
    Py_buffer output;
    PyObject *items, *result = NULL;
    if (!PyArg_ParseTuple(arguments, "O!w*", &PyTuple_Type, &items, &output)) return NULL;
    Range ranges[MAX_RANGE_COUNT] = {0};
    int is_valid = PyTuple_Size(items) <= MAX_RANGE_COUNT;
    const Py_ssize_t count = is_valid ? PyTuple_Size(items) : 0;
    for (Py_ssize_t i = 0; is_valid && i < count; i++)
        is_valid = PyArg_Parse(PyTuple_GetItem(items, i), "(ynn)", &ranges[i].path, &ranges[i].offset,
                               &ranges[i].size);
    Py_BEGIN_ALLOW_THREADS
    for (Py_ssize_t i = 0, end = 0; is_valid && i < count; i++) {
        const int descriptor = open(ranges[i].path, O_RDONLY | O_DIRECT | O_CLOEXEC);
        is_valid = descriptor >= 0 && read_blocks(descriptor, &ranges[i], &output, &end);
        if (descriptor >= 0) close(descriptor);
    }
    Py_END_ALLOW_THREADS
    PyBuffer_Release(&output);
    if (!is_valid) return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
    result = PyList_New(count);
    for (Py_ssize_t i = 0; result && i < count; i++) {
        PyObject *bounds = Py_BuildValue("nn", ranges[i].start, ranges[i].start + ranges[i].size);
        if (!bounds || PyList_SetItem(result, i, bounds)) Py_CLEAR(result);
    }
    return result;
}

static PyMethodDef methods[] = {{"read_ranges", read_ranges, METH_VARARGS, NULL}, {NULL}};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "_direct_io", .m_methods = methods};

PyMODINIT_FUNC PyInit__direct_io(void) { return PyModuleDef_Init(&definition); }
