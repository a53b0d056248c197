/* The functions of numpy_kernels.py, in one pass over memory and without the GIL.
 *
 * Every output array must equal the NumPy version's bit for bit on every CPU, because a site
 * rebuilds a committed chunk with either one. So compile with -ffp-contract=off, never with
 * -ffast-math. See journal/fold-kernel.md.
 */
#define Py_LIMITED_API 0x030B0000
#include <Python.h>

#include <float.h>
#include <math.h>
#include <stdint.h>
#include <string.h>

#include "_fold.h"
#include "_groups.h"

/* The value is the size of one encoded element in bits. */
typedef enum { INT4 = 4, INT8 = 8, BFLOAT16 = 16, FLOAT32 = 32 } Encoding;

INLINE int has_scales(Encoding encoding) { return encoding <= INT8; }

INLINE int get_max_element(Encoding encoding) { return (1 << (encoding - 1)) - 1; }

INLINE int is_scale_valid(Encoding encoding, float scale) {
    return (scale >= 0) & (scale <= FLT_MAX / (get_max_element(encoding) + 1));
}

INLINE Py_ssize_t get_scales_size(Encoding encoding, Py_ssize_t value_count) {
    return has_scales(encoding) ? 4 * ((value_count + GROUP_SIZE - 1) / GROUP_SIZE) : 0;
}

/* The offset of the group that begins with value `start`, or with `value_count` the payload's size. */
INLINE Py_ssize_t get_offset(Encoding encoding, Py_ssize_t value_count, Py_ssize_t start) {
    return get_scales_size(encoding, value_count) + ((start * encoding + 7) >> 3);
}

/* One group of a payload. */
typedef struct {
    const char *elements;
    float scale;
} Group;

INLINE Group open_group(Encoding encoding, const char *payload, Py_ssize_t value_count,
                        Py_ssize_t start) {
    const char *elements = payload + get_offset(encoding, value_count, start);
    /* The hardware prefetcher stops at each page boundary and tracks few streams. */
    for (int offset = 0; offset < GROUP_SIZE / 8 * (int)encoding; offset += CACHE_LINE_BYTES)
        __builtin_prefetch((const void *)((uintptr_t)elements + PREFETCH_BYTES + offset));
    float scale = has_scales(encoding) ? ((const Float32 *)payload)[start / GROUP_SIZE] : 1;
    return (Group){elements, scale};
}

INLINE const Float32 *open_floats(const Float32 *values, Py_ssize_t start) {
    return (const Float32 *)open_group(FLOAT32, (const char *)values, 0, start).elements;
}

INLINE int32_t get_low_nibble(int32_t byte) { return (int32_t)((uint32_t)byte << 28) >> 28; }

/* Runs `statement` with the `index` and the `element` of each value of an int4 group. */
#define FOR_EACH_NIBBLE(group, size, statement)                              \
    do {                                                                     \
        const int8_t *bytes = (const int8_t *)(group).elements;              \
        const int byte_count = ((size) + 1) / 2;                             \
        _Pragma("GCC unroll 16") for (int i = 0; i < byte_count; i++) {      \
            const int32_t index = i, element = get_low_nibble(bytes[i]);     \
            statement;                                                       \
        }                                                                    \
        _Pragma("GCC unroll 16") for (int i = 0; i < (size) / 2; i++) {      \
            const int32_t index = byte_count + i, element = bytes[i] >> 4;   \
            statement;                                                       \
        }                                                                    \
    } while (0)

INLINE float decode_value(Encoding encoding, Group group, int index) {
    if (encoding == INT8) return (float)((const int8_t *)group.elements)[index] * group.scale;
    if (encoding == FLOAT32) return ((const Float32 *)group.elements)[index];
    return convert_bits((uint32_t)((const Bits16 *)group.elements)[index] << 16);
}

/* An int4 value has 16 possible products or squares, which one vector lookup selects. These three
 * functions process the complete groups, and return their count of values: 0 on another CPU. */
#ifdef __x86_64__
#include <immintrin.h>
#define AVX512 __attribute__((target("avx512f,avx512bw,avx512dq")))
#define HAS_AVX512 (__builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("avx512dq"))
#define IF_AVX512(call) (HAS_AVX512 ? (call) : 0)
#define IF_AVX2(call) (__builtin_cpu_supports("avx2") ? (call) : 0)

AVX512 static Py_ssize_t fold_int4_groups(Float32 *output, const Float32 *parent, const Term *terms,
                                          Py_ssize_t term_count, Py_ssize_t value_count) {
    const __m512 elements = _mm512_setr_ps(0, 1, 2, 3, 4, 5, 6, 7, -8, -7, -6, -5, -4, -3, -2, -1);
    const Py_ssize_t group_count = value_count / GROUP_SIZE;
    Py_ssize_t offset = get_scales_size(INT4, value_count);
    for (Py_ssize_t group = 0; group < group_count; group++, offset += GROUP_SIZE / 2) {
        __m512 sums[8];
        const Float32 *addends = parent ? open_floats(parent, group * GROUP_SIZE) : NULL;
#pragma GCC unroll 8
        for (int i = 0; i < 8; i++)
            sums[i] = addends ? _mm512_loadu_ps(addends + 16 * i) : _mm512_setzero_ps();
        for (const Term *term = terms; term < terms + term_count; term++) {
            const char *bytes = (const char *)term->payload.buf + offset;
            const Float32 *scale = (const Float32 *)term->payload.buf + group;
            __builtin_prefetch((const void *)((uintptr_t)bytes + PREFETCH_BYTES / 4));
            __builtin_prefetch((const void *)((uintptr_t)scale + 2 * CACHE_LINE_BYTES));
            const __m512 products = elements * *scale * term->weight;
#pragma GCC unroll 4
            for (int i = 0; i < 4; i++) {
                __m512i indexes = _mm512_cvtepu8_epi32(_mm_loadu_si128((const void *)(bytes + 16 * i)));
                sums[i] += _mm512_permutexvar_ps(indexes, products);
                sums[4 + i] += _mm512_permutexvar_ps(_mm512_srli_epi32(indexes, 4), products);
            }
        }
#pragma GCC unroll 8
        for (int i = 0; i < 8; i++) _mm512_storeu_ps(output + group * GROUP_SIZE + 16 * i, sums[i]);
    }
    return group_count * GROUP_SIZE;
}

/* Half of a group at a time, whose sums fit in the 16 registers. */
__attribute__((target("avx2"))) static Py_ssize_t fold_int4_halves(Float32 *output, const Float32 *parent,
                                                                   const Term *terms, Py_ssize_t term_count,
                                                                   Py_ssize_t value_count) {
    const Py_ssize_t group_count = value_count / GROUP_SIZE;
    Py_ssize_t offset = get_scales_size(INT4, value_count);
    for (Py_ssize_t half = 0; half < 2 * group_count; half++, offset += GROUP_SIZE / 4) {
        const Py_ssize_t start = half / 2 * GROUP_SIZE + half % 2 * 32;
        __m256 sums[8];
        for (int i = 0; parent && i < 4; i++) /* as in `open_group` */
            __builtin_prefetch((const void *)((uintptr_t)(parent + 64 * half + 16 * i) + PREFETCH_BYTES));
#pragma GCC unroll 8
        for (int i = 0; i < 8; i++)
            sums[i] = parent ? _mm256_loadu_ps(parent + start + i / 4 * 64 + i % 4 * 8) : _mm256_setzero_ps();
        for (const Term *term = terms; term < terms + term_count; term++) {
            const char *bytes = (const char *)term->payload.buf + offset;
            const Float32 *scale = (const Float32 *)term->payload.buf + half / 2;
            __builtin_prefetch((const void *)((uintptr_t)bytes + PREFETCH_BYTES / 4));
            __builtin_prefetch((const void *)((uintptr_t)scale + 2 * CACHE_LINE_BYTES));
#pragma GCC unroll 4
            for (int i = 0; i < 4; i++) {
                __m256i words = _mm256_cvtepi8_epi32(_mm_loadl_epi64((const void *)(bytes + 8 * i)));
                __m256i low = _mm256_srai_epi32(_mm256_slli_epi32(words, 28), 28);
                sums[i] += _mm256_cvtepi32_ps(low) * *scale * term->weight;
                sums[4 + i] += _mm256_cvtepi32_ps(_mm256_srai_epi32(words, 4)) * *scale * term->weight;
            }
        }
#pragma GCC unroll 8
        for (int i = 0; i < 8; i++) _mm256_storeu_ps(output + start + i / 4 * 64 + i % 4 * 8, sums[i]);
    }
    return group_count * GROUP_SIZE;
}

__attribute__((target("avx2"))) static Py_ssize_t sum_int4_squares(const char *payload,
                                                                   Py_ssize_t value_count, double *sum) {
    const __m256i mask = _mm256_set1_epi8(15), squares = _mm256_broadcastsi128_si256(
        _mm_setr_epi8(0, 1, 4, 9, 16, 25, 36, 49, 64, 49, 36, 25, 16, 9, 4, 1));
    const __m256d offset = _mm256_set1_pd(0x1p52); /* an integer added to its bits is added to its value */
    const Py_ssize_t group_count = value_count / GROUP_SIZE;
    int is_valid = 1;
    for (Py_ssize_t i = 0; i < group_count; i++)
        is_valid &= is_scale_valid(INT4, ((const Float32 *)payload)[i]);
    __m256d lanes = _mm256_setzero_pd();
    for (Py_ssize_t i = 0; i < group_count; i++) {
        Group group = open_group(INT4, payload, value_count, i * GROUP_SIZE);
        __m256i totals = (__m256i)offset;
        for (int half = 0; half < 2; half++) {
            __m256i bytes = _mm256_loadu_si256((const void *)(group.elements + 32 * half));
            __m256i pairs = _mm256_add_epi8(_mm256_shuffle_epi8(squares, bytes & mask),
                                            _mm256_shuffle_epi8(squares, _mm256_srli_epi16(bytes, 4) & mask));
            totals += _mm256_sad_epu8(pairs, _mm256_setzero_si256());
        }
        lanes += ((__m256d)totals - offset) * ((double)group.scale * group.scale);
    }
    *sum = is_valid ? lanes[0] + lanes[1] + lanes[2] + lanes[3] : NAN;
    return group_count * GROUP_SIZE;
}
#else
#define IF_AVX512(call) 0
#define IF_AVX2(call) 0
#endif

INLINE void fold_group(Encoding encoding, Float32 *output, const Float32 *parent,
                       const Term *terms, Py_ssize_t term_count, Py_ssize_t value_count,
                       Py_ssize_t start, int size) {
    float sums[GROUP_SIZE];
    if (parent)
        for (int i = 0; i < size; i++) sums[i] = parent[start + i];
    else
        for (int i = 0; i < size; i++) sums[i] = 0;
    for (const Term *term = terms; term < terms + term_count; term++) {
        Group group = open_group(encoding, term->payload.buf, value_count, start);
        float weight = term->weight;
        if (encoding == INT4) {
            FOR_EACH_NIBBLE(group, size, sums[index] += (float)element * group.scale * weight);
            continue;
        }
#pragma GCC unroll 16
        for (int i = 0; i < size; i++) sums[i] += decode_value(encoding, group, i) * weight;
    }
    for (int i = 0; i < size; i++) output[start + i] = sums[i];
}

MULTIVERSIONED static void fold_values(Encoding encoding, Float32 *output, const Float32 *parent,
                                       const Term *terms, Py_ssize_t term_count,
                                       Py_ssize_t value_count) {
    Py_ssize_t first = 0;
    if (encoding == INT4 && !(first = IF_AVX512(fold_int4_groups(output, parent, terms, term_count, value_count))))
        first = IF_AVX2(fold_int4_halves(output, parent, terms, term_count, value_count));
#define FOLD(constant_encoding)                                                                  \
    FOR_EACH_GROUP_FROM(first, value_count, fold_group(constant_encoding, output, parent, terms, \
                                                       term_count, value_count, start, size))
    if (encoding == FLOAT32) FOLD(FLOAT32)
    else if (encoding == BFLOAT16) FOLD(BFLOAT16)
    else if (encoding == INT8) FOLD(INT8)
    else FOLD(INT4)
}

INLINE void add_squares(Encoding encoding, float *lanes, double *sum, const char *payload,
                        Py_ssize_t value_count, Py_ssize_t start, int size) {
    Group group = open_group(encoding, payload, value_count, start);
    if (has_scales(encoding)) {
        int8_t unpacked[GROUP_SIZE];
        if (encoding == INT4) FOR_EACH_NIBBLE(group, size, unpacked[index] = (int8_t)element);
        const int8_t *elements = encoding == INT4 ? unpacked : (const int8_t *)group.elements;
        int32_t squares = 0;
        for (int i = 0; i < size; i++) squares += (int16_t)elements[i] * (int16_t)elements[i];
        int is_valid = is_scale_valid(encoding, group.scale);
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
    const Py_ssize_t first = encoding == INT4 ? IF_AVX2(sum_int4_squares(payload, value_count, &sum)) : 0;
#define SUM(constant_encoding)              \
    FOR_EACH_GROUP_FROM(first, value_count, \
                        add_squares(constant_encoding, lanes, &sum, payload, value_count, start, size))
    if (encoding == FLOAT32) SUM(FLOAT32)
    else if (encoding == BFLOAT16) SUM(BFLOAT16)
    else if (encoding == INT8) SUM(INT8)
    else SUM(INT4)
    for (int i = 0; i < GROUP_SIZE; i++) sum += lanes[i];
    return sum;
}

INLINE void quantize_group(Encoding encoding, Float32 *scale_output, int8_t *restrict output,
                           const Float32 *restrict values, int size) {
    int32_t largest_bits = 0;
    for (int i = 0; i < size; i++)
        largest_bits = Py_MAX(largest_bits, get_magnitude_bits(values[i]));
    float scale = convert_bits((uint32_t)largest_bits) / get_max_element(encoding);
    *scale_output = scale = scale < FLT_MIN ? FLT_MIN : scale;
    if (!isfinite(scale)) {
        memset(output, 0, ((size_t)size * encoding + 7) / 8);
        return;
    }
    const float rounder = 0x1.8p23f; /* a sum of this size is rounded to an integer, ties to even */
    int8_t unpacked[GROUP_SIZE + 1], *elements = encoding == INT4 ? unpacked : output;
    for (int i = 0; i < size; i++)
        elements[i] = (int8_t)(int32_t)(values[i] / scale + rounder - rounder);
    if (encoding != INT4) return;
    unpacked[size] = 0;
    for (int i = 0, byte_count = (size + 1) / 2; i < byte_count; i++)
        output[i] = (int8_t)((unpacked[i] & 15) + unpacked[byte_count + i] * 16);
}

MULTIVERSIONED static void quantize_values(Encoding encoding, char *payload, const Float32 *values,
                                           Py_ssize_t value_count) {
#define QUANTIZE(constant_encoding)                                                               \
    FOR_EACH_GROUP(value_count,                                                                   \
                   quantize_group(constant_encoding, (Float32 *)payload + start / GROUP_SIZE,     \
                                  (int8_t *)payload +                                             \
                                      get_offset(constant_encoding, value_count, start),          \
                                  open_floats(values, start), size))
    if (encoding == INT8) QUANTIZE(INT8)
    else QUANTIZE(INT4)
}

INLINE void add_rounded_step(int encoding, float *output, const Float32 *base, const float *step,
                             char *payload, Py_ssize_t value_count, Py_ssize_t start, int size) {
    Float32 *scale = (Float32 *)payload + start / GROUP_SIZE;
    char *elements = payload + get_offset(encoding, value_count, start);
    quantize_group(encoding, scale, (int8_t *)elements, step, size);
    const Group group = {elements, *scale};
    if (encoding == INT4)
        FOR_EACH_NIBBLE(group, size, output[index] = base[index] + (float)element * group.scale);
    else
        for (int i = 0; i < size; i++) output[i] = base[i] + decode_value(INT8, group, i);
}

#include "_advance.h"

MULTIVERSIONED static void advance_values(int encoding, Advance *call) {
    if (encoding == INT8) advance_groups(INT8, call);
    else advance_groups(INT4, call);
}

/* Statistics for each position in a group. */
typedef struct {
    float squares[GROUP_SIZE];
    int32_t largest_bits[GROUP_SIZE];
} Lanes;

INLINE double combine_lanes(const Lanes *lanes, float *largest) {
    double sum = 0;
    int32_t largest_bits = 0;
    for (int i = 0; i < GROUP_SIZE; i++) {
        sum += lanes->squares[i];
        largest_bits = Py_MAX(largest_bits, lanes->largest_bits[i]);
    }
    *largest = convert_bits((uint32_t)largest_bits);
    return sum;
}

INLINE void add_group_quotients(Float32 *restrict output, const Float32 *restrict base,
                                const Float32 *restrict values, float divisor, float factor,
                                Lanes *restrict lanes, int has_base, int size) {
    for (int i = 0; i < size; i++) {
        float step = values[i] / divisor * factor, sum = has_base ? base[i] + step : step;
        output[i] = sum;
        lanes->squares[i] += step * step;
        lanes->largest_bits[i] = Py_MAX(lanes->largest_bits[i], get_magnitude_bits(sum));
    }
}

MULTIVERSIONED static double add_value_quotients(Float32 *output, const Float32 *base,
                                                 const Float32 *values, float divisor, float factor,
                                                 Py_ssize_t value_count, float *largest) {
    Lanes lanes = {0};
#define ADD(base_group, has_base)                                                              \
    FOR_EACH_GROUP(value_count,                                                                \
                   add_group_quotients(output + start, base_group, open_floats(values, start), \
                                       divisor, factor, &lanes, has_base, size))
    if (base) ADD(open_floats(base, start), 1)
    else ADD(NULL, 0)
    return combine_lanes(&lanes, largest);
}

INLINE void add_compensated_group(Float32 *restrict output, Bits16 *restrict errors,
                                  const Float32 *restrict parent, const Float32 *restrict addend,
                                  Group compensation, int size) {
    for (int i = 0; i < size; i++) {
        float corrected = addend[i] + decode_value(BFLOAT16, compensation, i);
        float sum = parent[i] + corrected, error = parent[i] - sum + corrected;
        uint32_t bits;
        memcpy(&bits, &error, sizeof bits);
        output[i] = sum;
        errors[i] = (uint16_t)((bits + 0x7FFF + (bits >> 16 & 1)) >> 16);
    }
}

MULTIVERSIONED static void add_compensated_values(Float32 *output, Bits16 *errors,
                                                  const Float32 *parent, const Float32 *addend,
                                                  const char *compensation, Py_ssize_t value_count) {
    FOR_EACH_GROUP(value_count,
                   add_compensated_group(output + start, errors + start, open_floats(parent, start),
                                         open_floats(addend, start),
                                         open_group(BFLOAT16, compensation, 0, start), size))
}

INLINE void add_rounded_group(Bits32 *restrict output, const Float32 *restrict values, float factor,
                              Lanes *restrict lanes, int size) {
    const int32_t max_bits = get_magnitude_bits(0x1p30f), integer_bits = get_magnitude_bits(0x1p23f);
    for (int i = 0; i < size; i++) {
        lanes->squares[i] += values[i] * values[i];
        lanes->largest_bits[i] = Py_MAX(lanes->largest_bits[i], get_magnitude_bits(values[i]));
        float product = values[i] * factor;
        int32_t bits = get_magnitude_bits(product);
        bits &= -(bits <= max_bits);
        /* Adding 2^23 rounds a smaller magnitude to an integer, which a larger one already is. */
        float offset = convert_bits((uint32_t)(integer_bits & -(bits < integer_bits)));
        int32_t units = (int32_t)(convert_bits((uint32_t)bits) + offset - offset);
        output[i] += (uint32_t)(signbit(product) ? -units : units);
    }
}

MULTIVERSIONED static double add_rounded_values(Bits32 *output, const Float32 *values, float factor,
                                                Py_ssize_t value_count, float *largest) {
    Lanes lanes = {0};
    FOR_EACH_GROUP(value_count, add_rounded_group(output + start, open_floats(values, start), factor,
                                                  &lanes, size))
    return combine_lanes(&lanes, largest);
}

#ifndef OMIT_PYTHON_INTERFACE /* the fuzz target includes this file */

/* A helper that returns 0 has set an exception. */

static int parse_encoding(PyObject *name, Encoding *encoding) {
    const char *text = PyUnicode_AsUTF8AndSize(name, NULL);
    if (!text) return 0;
    if (!strcmp(text, "float32")) return *encoding = FLOAT32;
    if (!strcmp(text, "bfloat16")) return *encoding = BFLOAT16;
    if (!strcmp(text, "int8")) return *encoding = INT8;
    if (!strcmp(text, "int4")) return *encoding = INT4;
    PyErr_Format(PyExc_ValueError, "unknown encoding %R", name);
    return 0;
}

static int check_size(const Py_buffer *buffer, Encoding encoding, Py_ssize_t value_count) {
    if (value_count >= 0 && value_count / 2 <= buffer->len &&
        buffer->len == get_offset(encoding, value_count, value_count))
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
    Fold call = {0};
    PyObject *parent, *terms;
    Encoding encoding;
    if (!PyArg_ParseTuple(arguments, "w*OO!O&", &call.output, &parent, &PyTuple_Type, &terms,
                          parse_encoding, &encoding))
        return NULL;
    int is_valid = open_fold(&call, parent, terms);
    for (Py_ssize_t i = 0; is_valid && i < call.term_count; i++)
        is_valid = check_size(&call.terms[i].payload, encoding, call.value_count);
    if (is_valid) {
        Py_BEGIN_ALLOW_THREADS
        fold_values(encoding, call.output.buf, call.parent.buf, call.terms, call.term_count,
                    call.value_count);
        Py_END_ALLOW_THREADS
    }
    return close_fold(&call);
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
    Encoding encoding;
    if (!PyArg_ParseTuple(arguments, "w*y*O&", &output, &values, parse_encoding, &encoding))
        return NULL;
    if (!has_scales(encoding)) PyErr_SetString(PyExc_ValueError, "encoding must be int8 or int4");
    Py_ssize_t value_count = values.len / 4;
    int is_valid = has_scales(encoding) && check_size(&values, FLOAT32, value_count) &&
                   check_size(&output, encoding, value_count);
    if (is_valid) {
        Py_BEGIN_ALLOW_THREADS
        quantize_values(encoding, output.buf, values.buf, value_count);
        Py_END_ALLOW_THREADS
    }
    PyBuffer_Release(&values);
    PyBuffer_Release(&output);
    return is_valid ? Py_NewRef(Py_None) : NULL;
}

static Py_ssize_t get_payload_size(int encoding, Py_ssize_t value_count) {
    return get_offset(encoding, value_count, value_count);
}

static PyObject *advance(PyObject *module, PyObject *arguments) {
    PyObject *call;
    Encoding encoding;
    if (!PyArg_ParseTuple(arguments, "O!O&", &PyTuple_Type, &call, parse_encoding, &encoding)) return NULL;
    if (has_scales(encoding)) return run_advance(call, encoding, get_payload_size, advance_values);
    PyErr_SetString(PyExc_ValueError, "encoding must be int8 or int4");
    return NULL;
}

static PyObject *add_quotients(PyObject *module, PyObject *arguments) {
    Py_buffer output, values, base = {0};
    PyObject *base_object;
    float divisor, factor, largest = 0;
    if (!PyArg_ParseTuple(arguments, "w*Oy*ff", &output, &base_object, &values, &divisor, &factor))
        return NULL;
    Py_ssize_t value_count = output.len / 4;
    double sum = 0;
    int is_valid =
        check_size(&output, FLOAT32, value_count) && check_size(&values, FLOAT32, value_count) &&
        (base_object == Py_None || open_buffer(base_object, &base, FLOAT32, value_count));
    if (is_valid) {
        Py_BEGIN_ALLOW_THREADS
        sum = add_value_quotients(output.buf, base.buf, values.buf, divisor, factor, value_count,
                                  &largest);
        Py_END_ALLOW_THREADS
    }
    PyBuffer_Release(&base);
    PyBuffer_Release(&values);
    PyBuffer_Release(&output);
    return is_valid ? Py_BuildValue("dd", sum, (double)largest) : NULL;
}

static PyObject *add_with_compensation(PyObject *module, PyObject *arguments) {
    Py_buffer output, errors, parent, addend, compensation;
    if (!PyArg_ParseTuple(arguments, "w*w*y*y*y*", &output, &errors, &parent, &addend, &compensation))
        return NULL;
    Py_ssize_t value_count = output.len / 4;
    int is_valid =
        check_size(&output, FLOAT32, value_count) && check_size(&errors, BFLOAT16, value_count) &&
        check_size(&parent, FLOAT32, value_count) && check_size(&addend, FLOAT32, value_count) &&
        check_size(&compensation, BFLOAT16, value_count);
    if (is_valid) {
        Py_BEGIN_ALLOW_THREADS
        add_compensated_values(output.buf, errors.buf, parent.buf, addend.buf, compensation.buf,
                               value_count);
        Py_END_ALLOW_THREADS
    }
    PyBuffer_Release(&compensation);
    PyBuffer_Release(&addend);
    PyBuffer_Release(&parent);
    PyBuffer_Release(&errors);
    PyBuffer_Release(&output);
    return is_valid ? Py_NewRef(Py_None) : NULL;
}

static PyObject *add_rounded_products(PyObject *module, PyObject *arguments) {
    Py_buffer output, values;
    float factor, largest = 0;
    double sum = 0;
    if (!PyArg_ParseTuple(arguments, "w*y*f", &output, &values, &factor)) return NULL;
    Py_ssize_t value_count = output.len / 4;
    int is_valid =
        check_size(&output, FLOAT32, value_count) && check_size(&values, FLOAT32, value_count);
    if (is_valid) {
        Py_BEGIN_ALLOW_THREADS
        sum = add_rounded_values(output.buf, values.buf, factor, value_count, &largest);
        Py_END_ALLOW_THREADS
    }
    PyBuffer_Release(&values);
    PyBuffer_Release(&output);
    return is_valid ? Py_BuildValue("dd", sum, (double)largest) : NULL;
}

static PyMethodDef methods[] = {
    {"fold", fold, METH_VARARGS, NULL},
    {"compute_squared_norm", compute_squared_norm, METH_VARARGS, NULL},
    {"quantize", quantize, METH_VARARGS, NULL},
    {"advance", advance, METH_VARARGS, NULL},
    {"add_quotients", add_quotients, METH_VARARGS, NULL},
    {"add_with_compensation", add_with_compensation, METH_VARARGS, NULL},
    {"add_rounded_products", add_rounded_products, METH_VARARGS, NULL},
    {NULL},
};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "_native", .m_methods = methods};

PyMODINIT_FUNC PyInit__native(void) { return PyModuleDef_Init(&definition); }
#endif
