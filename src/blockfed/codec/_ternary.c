/* The functions of numpy_ternary.py, in one pass over memory and without the GIL.
 *
 * Every output array must equal the NumPy version's bit for bit on every CPU. So compile with
 * -ffp-contract=off, never with -ffast-math.
 */
#define Py_LIMITED_API 0x030B0000
#include <Python.h>

#include <float.h>
#include <math.h>
#include <stdint.h>
#include <string.h>

#include "_fold.h"
#include "_groups.h"

#define ZERO_THRESHOLD 0.7f
#define LOW_BITS 0x5555555555555555u
#define MAX_GAIN 1.5f
enum { CODES_PER_BYTE = 4, GROUP_BYTES = GROUP_SIZE / CODES_PER_BYTE, NAN_SCALE = 0x7FC0 };

/* The offset of the group that begins with value `start`, or with `value_count` the payload's size. */
INLINE Py_ssize_t get_offset(Py_ssize_t value_count, Py_ssize_t start) {
    return 2 * ((value_count + GROUP_SIZE - 1) / GROUP_SIZE) + (start + 3) / CODES_PER_BYTE;
}

INLINE float read_scale(const uint8_t *payload, Py_ssize_t start) {
    return convert_bits((uint32_t)((const Bits16 *)payload)[start / GROUP_SIZE] << 16);
}

/* Runs `statement` with the `index` and the `code` of each value of a group. */
#define FOR_EACH_CODE(bytes, size, statement)                                             \
    _Pragma("GCC unroll 4") for (int field = 0; field < CODES_PER_BYTE; field++) {        \
        const int byte_count = ((size) + 3) / CODES_PER_BYTE, first = field * byte_count; \
        for (int i = 0; i < Py_MIN(byte_count, (size) - first); i++) {                    \
            const int32_t index = first + i;                                              \
            const int32_t code = (int32_t)((uint32_t)(bytes)[i] << (30 - 2 * field)) >> 30; \
            statement;                                                                    \
        }                                                                                 \
    }

INLINE void fold_group(Float32 *output, const Float32 *parent, const Term *terms,
                       Py_ssize_t term_count, Py_ssize_t value_count, Py_ssize_t start, int size) {
    float sums[GROUP_SIZE];
    if (parent)
        for (int i = 0; i < size; i++) sums[i] = parent[start + i];
    else
        for (int i = 0; i < size; i++) sums[i] = 0;
    for (const Term *term = terms; term < terms + term_count; term++) {
        const uint8_t *payload = term->payload.buf, *bytes = payload + get_offset(value_count, start);
        __builtin_prefetch((const void *)((uintptr_t)bytes + 16 * GROUP_BYTES));
        float scale = read_scale(payload, start), weight = term->weight;
        FOR_EACH_CODE(bytes, size, sums[index] += (float)code * scale * weight)
    }
    for (int i = 0; i < size; i++) output[start + i] = sums[i];
}

MULTIVERSIONED static void fold_values(Float32 *output, const Float32 *parent, const Term *terms,
                                       Py_ssize_t term_count, Py_ssize_t value_count) {
    FOR_EACH_GROUP(value_count, fold_group(output, parent, terms, term_count, value_count, start, size))
}

INLINE double sum_group_squares(float scale, const uint8_t *bytes, int size) {
    int32_t squares = 0;
    for (int offset = 0; size == GROUP_SIZE && offset < GROUP_BYTES; offset += 8) {
        uint64_t word; /* the square of a code is 1 if its low bit is set, and else 4 times its high bit */
        memcpy(&word, bytes + offset, sizeof word);
        squares += __builtin_popcountll(word & LOW_BITS) + 4 * __builtin_popcountll(word >> 1 & ~word & LOW_BITS);
    }
    if (size < GROUP_SIZE) {
        FOR_EACH_CODE(bytes, size, squares += ((void)index, code * code))
    }
    return scale >= 0 && isfinite(scale * 2) ? (double)scale * scale * squares : NAN;
}

MULTIVERSIONED static double sum_squares(const uint8_t *payload, Py_ssize_t value_count) {
    double sum = 0;
    FOR_EACH_GROUP(value_count, sum += sum_group_squares(read_scale(payload, start),
                                                         payload + get_offset(value_count, start), size))
    return sum;
}

/* Adds the upper half of a group to its lower half until one value is left. */
INLINE float sum_halves(const float *values) {
    float sums[GROUP_SIZE / 2];
    for (int i = 0; i < GROUP_SIZE / 2; i++) sums[i] = values[i] + values[GROUP_SIZE / 2 + i];
#pragma GCC unroll 6
    for (int shift = 2; shift < 8; shift++)
        for (int i = 0; i < GROUP_SIZE >> shift; i++) sums[i] += sums[(GROUP_SIZE >> shift) + i];
    return sums[0];
}

INLINE void quantize_group(Bits16 *scale_output, uint8_t *restrict output,
                           const Float32 *restrict values, int has_gain, int size) {
    float magnitudes[GROUP_SIZE];
    int32_t codes[GROUP_SIZE], kept_count = 0;
    for (int offset = 0; offset < 4 * GROUP_SIZE; offset += CACHE_LINE_BYTES)
        __builtin_prefetch((const void *)((uintptr_t)values + PREFETCH_BYTES + offset));
    for (int i = 0; i < size; i++) magnitudes[i] = fabsf(values[i]);
    for (int i = size; i < GROUP_SIZE; i++) magnitudes[i] = codes[i] = 0;
    float threshold = sum_halves(magnitudes) / (float)size * ZERO_THRESHOLD;
    for (int i = 0; i < size; i++) {
        int32_t bits = get_magnitude_bits(values[i]), mask = -(bits > get_magnitude_bits(threshold));
        magnitudes[i] = convert_bits((uint32_t)(bits & mask));
        codes[i] = (signbit(values[i]) ? 3 : 1) & mask;
        kept_count -= mask;
    }
    float scale = sum_halves(magnitudes) / (float)Py_MAX(kept_count, 1);
    const int byte_count = (size + 3) / CODES_PER_BYTE;
    if (!isfinite(threshold) || scale < FLT_MIN) {
        *scale_output = isfinite(threshold) ? 0 : NAN_SCALE;
        memset(output, 0, (size_t)byte_count);
        return;
    }
    if (has_gain) {
        float reciprocal = 1 / scale;
        for (int i = 0; i < size; i++) magnitudes[i] = values[i] * reciprocal * (values[i] * reciprocal);
        float gain = sum_halves(magnitudes) / (float)kept_count;
        scale *= Py_MIN(gain, MAX_GAIN);
    }
    uint32_t bits = (uint32_t)get_magnitude_bits(scale);
    *scale_output = (uint16_t)((bits + 0x7FFF + (bits >> 16 & 1)) >> 16);
    for (int i = 0; i < byte_count; i++)
        output[i] = (uint8_t)(codes[i] | codes[byte_count + i] << 2 | codes[2 * byte_count + i] << 4 |
                              codes[3 * byte_count + i] << 6);
}

MULTIVERSIONED static void quantize_values(uint8_t *payload, const Float32 *values,
                                           Py_ssize_t value_count, int has_gain) {
    FOR_EACH_GROUP(value_count, quantize_group((Bits16 *)payload + start / GROUP_SIZE,
                                               payload + get_offset(value_count, start),
                                               values + start, has_gain, size))
}

INLINE void add_rounded_step(int encoding, float *output, const Float32 *base, const float *step,
                             char *payload, Py_ssize_t value_count, Py_ssize_t start, int size) {
    uint8_t *bytes = (uint8_t *)payload + get_offset(value_count, start);
    quantize_group((Bits16 *)payload + start / GROUP_SIZE, bytes, step, 0, size);
    const float scale = read_scale((const uint8_t *)payload, start);
    FOR_EACH_CODE(bytes, size, output[index] = base[index] + (float)code * scale)
}

#include "_advance.h"

MULTIVERSIONED static void advance_values(int encoding, Advance *call) { advance_groups(encoding, call); }

#ifndef OMIT_PYTHON_INTERFACE /* the fuzz target includes this file */

/* Returns 0 after setting an exception. */
static int check_size(const Py_buffer *payload, Py_ssize_t value_count) {
    if (value_count >= 0 && value_count / CODES_PER_BYTE <= payload->len &&
        payload->len == get_offset(value_count, value_count))
        return 1;
    PyErr_Format(PyExc_ValueError, "a buffer of %zd bytes does not hold %zd values", payload->len,
                 value_count);
    return 0;
}

static PyObject *fold(PyObject *module, PyObject *arguments) {
    Fold call = {0};
    PyObject *parent, *terms;
    if (!PyArg_ParseTuple(arguments, "w*OO!", &call.output, &parent, &PyTuple_Type, &terms)) return NULL;
    int is_valid = open_fold(&call, parent, terms);
    for (Py_ssize_t i = 0; is_valid && i < call.term_count; i++)
        is_valid = check_size(&call.terms[i].payload, call.value_count);
    if (is_valid) {
        Py_BEGIN_ALLOW_THREADS
        fold_values(call.output.buf, call.parent.buf, call.terms, call.term_count, call.value_count);
        Py_END_ALLOW_THREADS
    }
    return close_fold(&call);
}

static PyObject *compute_squared_norm(PyObject *module, PyObject *arguments) {
    Py_buffer payload;
    Py_ssize_t value_count;
    if (!PyArg_ParseTuple(arguments, "y*n", &payload, &value_count)) return NULL;
    double sum = 0;
    int is_valid = check_size(&payload, value_count);
    if (is_valid) {
        Py_BEGIN_ALLOW_THREADS
        sum = sum_squares(payload.buf, value_count);
        Py_END_ALLOW_THREADS
    }
    PyBuffer_Release(&payload);
    return is_valid ? PyFloat_FromDouble(sum) : NULL;
}

static PyObject *quantize(PyObject *module, PyObject *arguments) {
    Py_buffer output, values;
    int has_gain;
    if (!PyArg_ParseTuple(arguments, "w*y*p", &output, &values, &has_gain)) return NULL;
    int is_valid = check_size(&output, values.len % 4 ? -1 : values.len / 4);
    if (is_valid) {
        Py_BEGIN_ALLOW_THREADS
        quantize_values(output.buf, values.buf, values.len / 4, has_gain);
        Py_END_ALLOW_THREADS
    }
    PyBuffer_Release(&values);
    PyBuffer_Release(&output);
    return is_valid ? Py_NewRef(Py_None) : NULL;
}

static Py_ssize_t get_payload_size(int encoding, Py_ssize_t value_count) {
    return get_offset(value_count, value_count);
}

static PyObject *advance(PyObject *module, PyObject *arguments) {
    PyObject *call;
    if (!PyArg_ParseTuple(arguments, "O!", &PyTuple_Type, &call)) return NULL;
    return run_advance(call, 0, get_payload_size, advance_values);
}

static PyMethodDef methods[] = {
    {"advance", advance, METH_VARARGS, NULL},
    {"fold", fold, METH_VARARGS, NULL},
    {"compute_squared_norm", compute_squared_norm, METH_VARARGS, NULL},
    {"quantize", quantize, METH_VARARGS, NULL},
    {NULL},
};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "_ternary", .m_methods = methods};

PyMODINIT_FUNC PyInit__ternary(void) { return PyModuleDef_Init(&definition); }
#endif
