/* The functions of numpy_kernels.py, in one pass over memory and without the GIL.
 *
 * `fold` and `quantize` must equal the NumPy versions bit for bit on every CPU, because a site
 * rebuilds a committed chunk with either one. So compile with -ffp-contract=off, never with
 * -ffast-math. See journal/fold-kernel.md.
 */
#define Py_LIMITED_API 0x030B0000
#include <Python.h>

#include <float.h>
#include <math.h>
#include <stdint.h>
#include <string.h>

#if !defined(__x86_64__) || !defined(__GLIBC__) || !__has_attribute(target_clones)
#define MULTIVERSIONED
#elif __GNUC__ >= 12
#define MULTIVERSIONED __attribute__((target_clones("arch=x86-64-v4", "avx2", "default")))
#else
#define MULTIVERSIONED __attribute__((target_clones("avx512f", "avx2", "default")))
#endif
#define INLINE static inline __attribute__((always_inline))

enum { GROUP_SIZE = 128, PREFETCH_BYTES = 2048, CACHE_LINE_BYTES = 64 };

/* The value is the size of one encoded element in bytes. */
typedef enum { INT8 = 1, BFLOAT16 = 2, FLOAT32 = 4 } Encoding;

/* A payload may start at any address. */
typedef float Float32 __attribute__((aligned(1), may_alias));
typedef uint32_t Bits32 __attribute__((aligned(1), may_alias));
typedef uint16_t Bits16 __attribute__((aligned(1), may_alias));

typedef struct {
    Py_buffer buffer;
    float weight;
} Input;

INLINE Py_ssize_t get_scales_size(Encoding encoding, Py_ssize_t value_count) {
    return encoding == INT8 ? 4 * ((value_count + GROUP_SIZE - 1) / GROUP_SIZE) : 0;
}

INLINE float convert_bits(uint32_t bits) {
    float value;
    memcpy(&value, &bits, sizeof value);
    return value;
}

/* One group of a payload. */
typedef struct {
    const char *elements;
    float scale;
} Group;

INLINE Group open_group(Encoding encoding, const char *payload, Py_ssize_t value_count,
                        Py_ssize_t start) {
    const char *elements = payload + get_scales_size(encoding, value_count) + start * encoding;
    /* The hardware prefetcher stops at each page boundary and tracks few streams. */
    for (int offset = 0; offset < GROUP_SIZE * (int)encoding; offset += CACHE_LINE_BYTES)
        __builtin_prefetch((const void *)((uintptr_t)elements + PREFETCH_BYTES + offset));
    return (Group){elements, encoding == INT8 ? ((const Float32 *)payload)[start / GROUP_SIZE] : 1};
}

INLINE float decode_value(Encoding encoding, Group group, int index) {
    if (encoding == INT8) return (float)((const int8_t *)group.elements)[index] * group.scale;
    if (encoding == FLOAT32) return ((const Float32 *)group.elements)[index];
    return convert_bits((uint32_t)((const Bits16 *)group.elements)[index] << 16);
}

/* Runs `statement` for each group. A constant `size` keeps a whole group in registers. */
#define FOR_EACH_GROUP(value_count, statement)                               \
    for (Py_ssize_t start = 0; start < (value_count); start += GROUP_SIZE) { \
        const int size = (int)Py_MIN((value_count) - start, GROUP_SIZE);     \
        if (size == GROUP_SIZE) {                                            \
            const int size = GROUP_SIZE;                                     \
            statement;                                                       \
        } else                                                               \
            statement;                                                       \
    }

INLINE void fold_group(Encoding encoding, Float32 *output, const Float32 *parent,
                       const Input *inputs, Py_ssize_t input_count, Py_ssize_t value_count,
                       Py_ssize_t start, int size) {
    float sums[GROUP_SIZE];
    if (parent)
        for (int i = 0; i < size; i++) sums[i] = parent[start + i];
    else
        for (int i = 0; i < size; i++) sums[i] = 0;
    for (const Input *input = inputs; input < inputs + input_count; input++) {
        Group group = open_group(encoding, input->buffer.buf, value_count, start);
        float weight = input->weight;
#pragma GCC unroll 16
        for (int i = 0; i < size; i++) sums[i] += decode_value(encoding, group, i) * weight;
    }
    for (int i = 0; i < size; i++) output[start + i] = sums[i];
}

MULTIVERSIONED static void fold_values(Encoding encoding, Float32 *output, const Float32 *parent,
                                       const Input *inputs, Py_ssize_t input_count,
                                       Py_ssize_t value_count) {
#define FOLD(constant_encoding)                                                             \
    FOR_EACH_GROUP(value_count, fold_group(constant_encoding, output, parent, inputs,       \
                                           input_count, value_count, start, size))
    if (encoding == FLOAT32) FOLD(FLOAT32)
    else if (encoding == BFLOAT16) FOLD(BFLOAT16)
    else FOLD(INT8)
}

INLINE void add_squares(Encoding encoding, float *lanes, double *sum, const char *payload,
                        Py_ssize_t value_count, Py_ssize_t start, int size) {
    Group group = open_group(encoding, payload, value_count, start);
    if (encoding == INT8) {
        const int8_t *elements = (const int8_t *)group.elements;
        int32_t squares = 0;
        for (int i = 0; i < size; i++) squares += (int16_t)elements[i] * (int16_t)elements[i];
        int is_valid = group.scale >= 0 && isfinite(group.scale * 128);
        *sum += is_valid ? (double)group.scale * group.scale * squares : NAN;
        return;
    }
#pragma GCC unroll 16
    for (int i = 0; i < size; i++) {
        float value = decode_value(encoding, group, i);
        lanes[i] += value * value;
    }
}

MULTIVERSIONED static double sum_squares(Encoding encoding, const char *payload,
                                         Py_ssize_t value_count) {
    float lanes[GROUP_SIZE] = {0};
    double sum = 0;
#define SUM(constant_encoding)  \
    FOR_EACH_GROUP(value_count, \
                   add_squares(constant_encoding, lanes, &sum, payload, value_count, start, size))
    if (encoding == FLOAT32) SUM(FLOAT32)
    else if (encoding == BFLOAT16) SUM(BFLOAT16)
    else SUM(INT8)
    for (int i = 0; i < GROUP_SIZE; i++) sum += lanes[i];
    return sum;
}

INLINE void quantize_group(Float32 *scale_output, int8_t *restrict output,
                           const Float32 *restrict values, int size) {
    int32_t largest_bits = 0; /* ordered like the magnitudes, with NaN above infinity */
    for (int i = 0; i < size; i++) {
        int32_t bits = (int32_t)(((const Bits32 *)values)[i] & INT32_MAX);
        largest_bits = bits > largest_bits ? bits : largest_bits;
    }
    float scale = convert_bits((uint32_t)largest_bits) / 127;
    *scale_output = scale = scale < FLT_MIN ? FLT_MIN : scale;
    if (!isfinite(scale)) {
        memset(output, 0, (size_t)size);
        return;
    }
    const float rounder = 0x1.8p23f; /* a sum of this size is rounded to an integer, ties to even */
    for (int i = 0; i < size; i++)
        output[i] = (int8_t)(int32_t)(values[i] / scale + rounder - rounder);
}

MULTIVERSIONED static void quantize_values(char *payload, const Float32 *values,
                                           Py_ssize_t value_count) {
    int8_t *elements = (int8_t *)payload + get_scales_size(INT8, value_count);
    FOR_EACH_GROUP(value_count, quantize_group((Float32 *)payload + start / GROUP_SIZE,
                                               elements + start, values + start, size))
}

/* The Python interface. A helper that returns 0 has set an exception. */

static int parse_encoding(PyObject *name, Encoding *encoding) {
    const char *text = PyUnicode_AsUTF8AndSize(name, NULL);
    if (!text) return 0;
    if (!strcmp(text, "float32")) return *encoding = FLOAT32;
    if (!strcmp(text, "bfloat16")) return *encoding = BFLOAT16;
    if (!strcmp(text, "int8")) return *encoding = INT8;
    PyErr_Format(PyExc_ValueError, "unknown encoding %R", name);
    return 0;
}

static int check_size(const Py_buffer *buffer, Encoding encoding, Py_ssize_t value_count) {
    if (value_count >= 0 && value_count <= buffer->len &&
        buffer->len == get_scales_size(encoding, value_count) + value_count * encoding)
        return 1;
    PyErr_Format(PyExc_ValueError, "a buffer of %zd bytes does not hold %zd values", buffer->len,
                 value_count);
    return 0;
}

static int open_buffer(PyObject *object, Py_buffer *buffer, Encoding encoding,
                       Py_ssize_t value_count) {
    return !PyObject_GetBuffer(object, buffer, PyBUF_SIMPLE) &&
           check_size(buffer, encoding, value_count);
}

static PyObject *fold(PyObject *module, PyObject *arguments) {
    Py_buffer output, parent = {0};
    PyObject *parent_object, *terms;
    Encoding encoding;
    if (!PyArg_ParseTuple(arguments, "w*OO!O&", &output, &parent_object, &PyTuple_Type, &terms,
                          parse_encoding, &encoding))
        return NULL;
    Py_ssize_t value_count = output.len / 4, input_count = PyTuple_Size(terms);
    Input *inputs = PyMem_Calloc((size_t)input_count, sizeof *inputs);
    if (!inputs) PyErr_NoMemory();
    int is_valid = inputs && check_size(&output, FLOAT32, value_count) &&
                   (parent_object == Py_None ||
                    open_buffer(parent_object, &parent, FLOAT32, value_count));
    for (Py_ssize_t i = 0; is_valid && i < input_count; i++) {
        PyObject *payload;
        is_valid = PyArg_Parse(PyTuple_GetItem(terms, i), "(Of)", &payload, &inputs[i].weight) &&
                   open_buffer(payload, &inputs[i].buffer, encoding, value_count);
    }
    if (is_valid) {
        Py_BEGIN_ALLOW_THREADS
        fold_values(encoding, output.buf, parent.buf, inputs, input_count, value_count);
        Py_END_ALLOW_THREADS
    }
    for (Py_ssize_t i = 0; inputs && i < input_count; i++) PyBuffer_Release(&inputs[i].buffer);
    PyMem_Free(inputs);
    PyBuffer_Release(&parent);
    PyBuffer_Release(&output);
    return is_valid ? Py_NewRef(Py_None) : NULL;
}

static PyObject *compute_squared_norm(PyObject *module, PyObject *arguments) {
    Py_buffer payload;
    Py_ssize_t value_count;
    Encoding encoding;
    if (!PyArg_ParseTuple(arguments, "y*nO&", &payload, &value_count, parse_encoding, &encoding))
        return NULL;
    double sum = 0;
    int is_valid = check_size(&payload, encoding, value_count);
    if (is_valid) {
        Py_BEGIN_ALLOW_THREADS
        sum = sum_squares(encoding, payload.buf, value_count);
        Py_END_ALLOW_THREADS
    }
    PyBuffer_Release(&payload);
    return is_valid ? PyFloat_FromDouble(sum) : NULL;
}

static PyObject *quantize(PyObject *module, PyObject *arguments) {
    Py_buffer output, values;
    if (!PyArg_ParseTuple(arguments, "w*y*", &output, &values)) return NULL;
    Py_ssize_t value_count = values.len / 4;
    int is_valid =
        check_size(&values, FLOAT32, value_count) && check_size(&output, INT8, value_count);
    if (is_valid) {
        Py_BEGIN_ALLOW_THREADS
        quantize_values(output.buf, values.buf, value_count);
        Py_END_ALLOW_THREADS
    }
    PyBuffer_Release(&values);
    PyBuffer_Release(&output);
    return is_valid ? Py_NewRef(Py_None) : NULL;
}

static PyMethodDef methods[] = {
    {"fold", fold, METH_VARARGS, NULL},
    {"compute_squared_norm", compute_squared_norm, METH_VARARGS, NULL},
    {"quantize", quantize, METH_VARARGS, NULL},
    {NULL},
};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "_native", .m_methods = methods};

PyMODINIT_FUNC PyInit__native(void) { return PyModuleDef_Init(&definition); }
