/* The lossless encoding, without the GIL. numpy_lossless.py specifies the format and
 * defines the decoder, and journal/lossless-encoding.md explains the design.
 *
 * The decoder accepts arbitrary bytes. Compile with -ffp-contract=off, as for _native.c.
 */
#define Py_LIMITED_API 0x030B0000
#include <Python.h>

#include <math.h>
#include <stdint.h>
#include <string.h>

#include "_fold.h"

#if __BYTE_ORDER__ != __ORDER_LITTLE_ENDIAN__
#error "the format is little-endian"
#endif

enum {
    LANE_COUNT = 16,
    ROW_COUNT = 8,
    GROUP_SIZE = LANE_COUNT * ROW_COUNT,
    ROW_BYTES = 4 * LANE_COUNT,
    HEADER_BYTES = 6 + ROW_BYTES, /* a Header, then one word of codes for each lane */
    MAX_WORD_BYTES = 4 * GROUP_SIZE,
    MAX_OFFSET = 3,
    MIN_EXPONENT = 32 + MAX_OFFSET, /* every unit is a normal float */
    MAX_EXPONENT = 254,
    MAX_BASE_WIDTH = 19,   /* every field but a raw one has at most 31 bits */
    BASE_WIDTH_MARGIN = 5, /* below a group's mean length */
    INEXACT_LENGTH = 255,
    TILE_GROUPS = 32, /* the sums of a fold stay in the L1 cache */
    PREFETCH_BYTES = 2048,
};
enum { ZERO_CODE, SHORT_CODE, FIRST_ODD_CODE, RAW_CODE = 15 };
enum { SUMS = 1, SQUARES = 2 }; /* the results of a decoding */
#define TOP_BIT 0x80000000u
#define LOW_BYTE 0x000000FFu
#define TOP_BYTE 0xFF000000u
#define INEXACT_STEP SIZE_MAX

static const uint32_t OFFSET_SHIFTS[LANE_COUNT] = {0,  2,  4,  6,  8,  10, 12, 14,
                                                   16, 18, 20, 22, 24, 26, 28, 30};

typedef struct __attribute__((packed, may_alias)) {
    uint8_t exponent, base_width;
    uint32_t offsets;
} Header;

/* Each lane has a bit stream, whose next counts[lane] bits are at the bottom of last_words[lane]. */
typedef struct {
    uint32_t last_words[LANE_COUNT], counts[LANE_COUNT];
    const uint8_t *bitmap; /* NULL for an empty payload */
    const uint8_t *headers, *cursor, *end;
    size_t group_index;
    float squares[GROUP_SIZE]; /* summed for each position in a group */
} Decoder;

/* Runs from the last value to the first, so that the words are in the order of their reads. */
typedef struct {
    uint32_t buffers[LANE_COUNT], counts[LANE_COUNT];
    uint8_t *headers, *cursor;
} Encoder;

typedef struct {
    int (*add_values)(Decoder *, size_t group_count, int results, float weight, const void *addends, void *sums);
    int (*encode_group)(Encoder *, const void *values);
    int (*subtract_group)(void *step, const void *values, const void *base);
} Kernels;

static inline int is_header_valid(const Header *header) {
    return header->exponent >= MIN_EXPONENT && header->exponent <= MAX_EXPONENT &&
           header->base_width >= MAX_OFFSET && header->base_width <= MAX_BASE_WIDTH;
}

/* The primitives of an instruction set:
 *   SHIFT_LEFT, SHIFT_RIGHT      a count above 31 gives 0
 *   MAXIMUM                      unsigned
 *   COPY_BYTE(w, index, mask)    each word's byte `index` in the bytes of `mask`, and zero in the others
 *   SELECT_BY_SIGN(signs, a, b)  `a` in the negative lanes of `signs`, and `b` in the others
 *   EXPAND(&cursor, signs, w)    consumes one word for each negative lane of `signs`, which replaces
 *                                that lane of `w`; it may read WIDTH words
 *   PREPEND(&cursor, mask, w)    the reverse, which may write the WIDTH words before the cursor
 */
#define WIDTH 4
#define TARGET
#define NAME(name) name##_portable
#define SHIFT_LEFT(words, counts) ((words) << ((counts) & 31) & (Words)((counts) < 32))
#define SHIFT_RIGHT(words, counts) ((words) >> ((counts) & 31) & (Words)((counts) < 32))
#define MAXIMUM(left, right) SELECT((Words)((left) > (right)), left, right)
#define COPY_BYTE(words, index, mask) (((words) >> 8 * (index) & 255) * (0x01010101 & (mask)))
#define SELECT_BY_SIGN(signs, if_set, if_clear) SELECT((Words)((Integers)(signs) < 0), if_set, if_clear)
#define EXPAND(cursor, signs, words) SELECT_BY_SIGN(signs, expand_portable(cursor, signs), words)
#define PREPEND prepend_portable
typedef uint32_t Words4 __attribute__((vector_size(16)));

static inline Words4 expand_portable(const uint8_t **cursor, Words4 signs) {
    uint32_t words[WIDTH];
    for (int lane = 0; lane < WIDTH; lane++) {
        memcpy(&words[lane], *cursor, 4);
        *cursor += 4 * (signs[lane] >> 31);
    }
    return (Words4){words[0], words[1], words[2], words[3]};
}

static inline void prepend_portable(uint8_t **cursor, Words4 mask, Words4 words) {
    for (int lane = WIDTH - 1; lane >= 0; lane--) {
        uint32_t word = words[lane];
        memcpy(*cursor - 4, &word, 4);
        *cursor -= mask[lane] & 4;
    }
}
#include "_lossless_kernels.h"

#ifdef __x86_64__
#include <immintrin.h>

/* The operand of a byte shuffle, which gives zero for an index whose top bit is set. */
static const uint32_t WORD_OFFSETS[LANE_COUNT] = {0, 4, 8, 12, 0, 4, 8, 12, 0, 4, 8, 12, 0, 4, 8, 12};
#define BYTE_INDEXES(index, mask) ((*(const Words *)WORD_OFFSETS + (index)) * 0x01010101 | ~(mask))

#define WIDTH 8
#define TARGET __attribute__((target("avx2,popcnt")))
#define NAME(name) name##_avx2
#define SHIFT_LEFT(words, counts) ((Words)_mm256_sllv_epi32((__m256i)(words), (__m256i)(counts)))
#define SHIFT_RIGHT(words, counts) ((Words)_mm256_srlv_epi32((__m256i)(words), (__m256i)(counts)))
#define MAXIMUM(left, right) ((Words)_mm256_max_epu32((__m256i)(left), (__m256i)(right)))
#define COPY_BYTE(words, index, mask) \
    ((Words)_mm256_shuffle_epi8((__m256i)(words), (__m256i)BYTE_INDEXES(index, mask)))
#define SELECT_BY_SIGN(signs, if_set, if_clear) \
    ((Words)_mm256_blendv_ps((__m256)(if_clear), (__m256)(if_set), (__m256)(signs)))
#define EXPAND(cursor, signs, words) SELECT_BY_SIGN(signs, expand_avx2(cursor, (__m256)(signs)), words)
#define PREPEND(cursor, mask, words) prepend_avx2(cursor, (__m256i)(mask), (__m256i)(words))

/* By mask, then by destination lane: the source lane. */
static _Alignas(32) uint32_t expand_permutations[256][8], prepend_permutations[256][8];

static void fill_permutations(void) {
    for (unsigned mask = 0; mask < 256; mask++)
        for (uint32_t lane = 0, rank = 0; lane < 8; lane++)
            if (mask >> lane & 1) {
                prepend_permutations[mask][8 - (uint32_t)__builtin_popcount(mask) + rank] = lane;
                expand_permutations[mask][lane] = rank++;
            }
}

TARGET static inline __m256i expand_avx2(const uint8_t **cursor, __m256 signs) {
    size_t bits = (unsigned)_mm256_movemask_ps(signs);
    __m256i words = _mm256_loadu_si256((const void *)*cursor);
    *cursor += 4 * (size_t)_mm_popcnt_u64(bits);
    __m256i permutation = _mm256_load_si256((const void *)expand_permutations[bits]);
    return _mm256_permutevar8x32_epi32(words, permutation);
}

TARGET static inline void prepend_avx2(uint8_t **cursor, __m256i mask, __m256i words) {
    unsigned bits = (unsigned)_mm256_movemask_ps((__m256)mask);
    __m256i permutation = _mm256_load_si256((const void *)prepend_permutations[bits]);
    _mm256_storeu_si256((void *)(*cursor - 32), _mm256_permutevar8x32_epi32(words, permutation));
    *cursor -= 4 * __builtin_popcount(bits);
}
#include "_lossless_kernels.h"

#define WIDTH 16
#define TARGET __attribute__((target("avx512f,avx512bw,avx512dq,popcnt")))
#define NAME(name) name##_avx512
#define SHIFT_LEFT(words, counts) ((Words)_mm512_sllv_epi32((__m512i)(words), (__m512i)(counts)))
#define SHIFT_RIGHT(words, counts) ((Words)_mm512_srlv_epi32((__m512i)(words), (__m512i)(counts)))
#define MAXIMUM(left, right) ((Words)_mm512_max_epu32((__m512i)(left), (__m512i)(right)))
#define COPY_BYTE(words, index, mask) \
    ((Words)_mm512_shuffle_epi8((__m512i)(words), (__m512i)BYTE_INDEXES(index, mask)))
#define SELECT_BY_SIGN(signs, if_set, if_clear) \
    ((Words)_mm512_mask_mov_ps((__m512)(if_clear), _mm512_movepi32_mask((__m512i)(signs)), (__m512)(if_set)))
#define EXPAND(cursor, signs, words) ((Words)expand_avx512(cursor, (__m512i)(signs), (__m512i)(words)))
#define PREPEND(cursor, mask, words) prepend_avx512(cursor, (__m512i)(mask), (__m512i)(words))

TARGET static inline __m512i expand_avx512(const uint8_t **cursor, __m512i signs, __m512i last_words) {
    __mmask16 bits = _mm512_movepi32_mask(signs);
    __m512i words = _mm512_loadu_si512(*cursor);
    *cursor += 4 * (size_t)_mm_popcnt_u64(bits);
    return _mm512_mask_expand_epi32(last_words, bits, words);
}

TARGET static inline void prepend_avx512(uint8_t **cursor, __m512i mask, __m512i words) {
    __mmask16 bits = _mm512_movepi32_mask(mask);
    int count = __builtin_popcount(bits);
    *cursor -= 4 * count;
    __m512i selected = _mm512_maskz_compress_epi32(bits, words);
    _mm512_mask_storeu_epi32(*cursor, (__mmask16)((1u << count) - 1), selected);
}
#include "_lossless_kernels.h"
#endif

/* Returns NULL unless this CPU has the instruction set `name`. */
static const Kernels *find_kernels(const char *name) {
#ifdef __x86_64__
    if (!strcmp(name, "avx512") && __builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("avx512dq"))
        return &kernels_avx512;
    if (!strcmp(name, "avx2") && __builtin_cpu_supports("avx2")) return &kernels_avx2;
#endif
    return strcmp(name, "portable") ? NULL : &kernels_portable;
}

static const Kernels *kernels;

static void initialize_kernels(void) {
#ifdef __x86_64__
    fill_permutations();
#endif
    if (!(kernels = find_kernels("avx512")) && !(kernels = find_kernels("avx2")))
        kernels = &kernels_portable;
}

static size_t count_groups(size_t value_count) { return (value_count + GROUP_SIZE - 1) / GROUP_SIZE; }

static size_t get_bitmap_size(size_t group_count) { return (group_count + 7) / 8; }

static size_t get_buffer_size(size_t value_count) {
    size_t group_count = count_groups(value_count);
    return get_bitmap_size(group_count) + ROW_BYTES + group_count * (HEADER_BYTES + MAX_WORD_BYTES);
}

/* Returns group `index` of `values`, in `padded` if it is incomplete, and prefetches earlier ones. */
static const void *load_group(const uint8_t *values, size_t value_count, size_t index, uint8_t *padded) {
    const uint8_t *group = values + index * MAX_WORD_BYTES;
    size_t size = 4 * (value_count - index * GROUP_SIZE);
    for (int offset = 0; offset < MAX_WORD_BYTES; offset += ROW_BYTES)
        __builtin_prefetch((const void *)((uintptr_t)group - PREFETCH_BYTES + offset));
    return size < MAX_WORD_BYTES ? memcpy(memset(padded, 0, MAX_WORD_BYTES), group, size) : group;
}

/* Writes the payload of `values`, minus `base` unless that is NULL, to the end of `buffer`, which has
 * `get_buffer_size` bytes. Returns its size, or INEXACT_STEP. */
static size_t encode_values(const uint8_t *values, const uint8_t *base, size_t value_count, uint8_t *buffer) {
    size_t group_count = count_groups(value_count), bitmap_size = get_bitmap_size(group_count);
    uint8_t *headers_end = buffer + bitmap_size + group_count * HEADER_BYTES;
    uint8_t *end = buffer + get_buffer_size(value_count);
    Encoder encoder = {.headers = headers_end, .cursor = end};
    memset(buffer, 0, bitmap_size);
    for (size_t index = group_count; index--;) {
        _Alignas(64) uint8_t padded[MAX_WORD_BYTES], step[MAX_WORD_BYTES];
        const void *group = load_group(values, value_count, index, padded);
        if (base) {
            if (!kernels->subtract_group(step, group, load_group(base, value_count, index, step)))
                return INEXACT_STEP;
            group = step;
        }
        buffer[index / 8] |= (uint8_t)(kernels->encode_group(&encoder, group) << index % 8);
    }
    size_t headers_size = (size_t)(headers_end - encoder.headers);
    if (!headers_size) return 0;
    for (int lane = 0; lane < LANE_COUNT; lane++) encoder.buffers[lane] |= TOP_BIT >> encoder.counts[lane];
    uint8_t *start = memcpy(encoder.cursor - ROW_BYTES, encoder.buffers, ROW_BYTES);
    start = memmove(start - headers_size, encoder.headers, headers_size);
    start = memmove(start - bitmap_size, buffer, bitmap_size);
    return (size_t)(end - start);
}

/* The following functions return 0 or NaN if a payload is malformed. */
static int open_decoder(Decoder *decoder, const uint8_t *payload, size_t size, size_t value_count) {
    *decoder = (Decoder){0};
    if (!size) return 1;
    size_t group_count = count_groups(value_count), bitmap_size = get_bitmap_size(group_count);
    if (size < bitmap_size || (group_count % 8 && payload[bitmap_size - 1] >> group_count % 8)) return 0;
    size_t words_offset = bitmap_size + ROW_BYTES;
    for (size_t i = 0; i < bitmap_size; i++)
        words_offset += (size_t)__builtin_popcount(payload[i]) * HEADER_BYTES;
    if (size < words_offset) return 0;
    decoder->bitmap = payload, decoder->headers = payload + bitmap_size;
    decoder->cursor = payload + words_offset, decoder->end = payload + size;
    memcpy(decoder->last_words, decoder->cursor - ROW_BYTES, ROW_BYTES);
    for (int lane = 0; lane < LANE_COUNT; lane++) {
        if (!decoder->last_words[lane]) return 0;
        int marker_position = __builtin_ctz(decoder->last_words[lane]);
        decoder->counts[lane] = 31 - (uint32_t)marker_position;
        decoder->last_words[lane] = decoder->last_words[lane] >> marker_position >> 1;
    }
    return 1;
}

/* As `add_values`, but the padding of an incomplete last group adds no squares. */
static int decode_values(Decoder *decoder, size_t value_count, int results, float weight, const uint8_t *addends,
                         uint8_t *sums) {
    size_t group_count = value_count / GROUP_SIZE, remainder = value_count % GROUP_SIZE;
    if (!kernels->add_values(decoder, group_count, results, weight, addends, sums)) return 0;
    if (!remainder) return 1;
    Decoder previous = *decoder;
    size_t offset = results & SUMS ? group_count * MAX_WORD_BYTES : 0;
    int is_valid = kernels->add_values(decoder, 1, results, weight, addends + offset, sums + offset);
    memcpy(decoder->squares + remainder, previous.squares + remainder, 4 * (GROUP_SIZE - remainder));
    return is_valid;
}

static double combine_squares(const Decoder *decoder) {
    double sum = 0;
    for (size_t i = 0; i < GROUP_SIZE; i++) sum += decoder->squares[i];
    return sum;
}

static double sum_squares(const uint8_t *payload, size_t size, size_t value_count) {
    Decoder decoder;
    uint8_t unused = 0;
    int is_valid = open_decoder(&decoder, payload, size, value_count) &&
                   decode_values(&decoder, value_count, SQUARES, 0, &unused, &unused);
    return is_valid && decoder.cursor == decoder.end ? combine_squares(&decoder) : NAN;
}

/* `decoders` has `term_count` elements. `results` is SUMS, with or without SQUARES. */
static int fold_terms(uint8_t *output, const uint8_t *parent, size_t value_count, const Term *terms,
                      Decoder *decoders, size_t term_count, int results) {
    for (size_t i = 0; i < term_count; i++)
        if (!open_decoder(&decoders[i], terms[i].payload.buf, (size_t)terms[i].payload.len, value_count))
            return 0;
    _Alignas(64) uint8_t tile[TILE_GROUPS * MAX_WORD_BYTES];
    for (size_t offset = 0; offset < 4 * value_count; offset += sizeof tile) {
        size_t size = Py_MIN(4 * value_count - offset, sizeof tile);
        /* The first term reads `parent` and the last one writes `output`, unless a group is incomplete. */
        int is_padded = size % MAX_WORD_BYTES != 0;
        const uint8_t *addends = parent && !is_padded ? parent + offset : memset(tile, 0, sizeof tile);
        if (parent && is_padded) memcpy(tile, parent + offset, size);
        for (size_t i = 0; i < term_count; i++) {
            uint8_t *sums = i + 1 == term_count && !is_padded ? output + offset : tile;
            if (!decode_values(&decoders[i], size / 4, results, terms[i].weight, addends, sums)) return 0;
            addends = sums;
        }
        if (addends != output + offset) memcpy(output + offset, addends, size);
    }
    for (size_t i = 0; i < term_count; i++)
        if (decoders[i].cursor != decoders[i].end) return 0;
    return 1;
}

#ifndef OMIT_PYTHON_INTERFACE /* the fuzz target includes this file */

static int check_size(const Py_buffer *buffer, size_t expected_size) {
    if ((size_t)buffer->len == expected_size) return 1;
    PyErr_Format(PyExc_ValueError, "a buffer of %zd bytes does not hold exactly %zu", buffer->len,
                 expected_size);
    return 0;
}

static PyObject *fold(PyObject *module, PyObject *arguments) {
    Fold call = {0};
    PyObject *parent, *terms;
    int is_measured = 0;
    if (!PyArg_ParseTuple(arguments, "w*OO!|p", &call.output, &parent, &PyTuple_Type, &terms, &is_measured))
        return NULL;
    if (!open_fold(&call, parent, terms)) return close_fold(&call);
    size_t value_count = (size_t)call.value_count, term_count = (size_t)call.term_count;
    Decoder *decoders = PyMem_Calloc(term_count, sizeof *decoders);
    if (!decoders) {
        PyErr_NoMemory();
        return close_fold(&call);
    }
    int is_valid;
    Py_BEGIN_ALLOW_THREADS
    is_valid = fold_terms(call.output.buf, call.parent.buf, value_count, call.terms, decoders, term_count,
                          is_measured ? SUMS | SQUARES : SUMS);
    Py_END_ALLOW_THREADS
    if (!is_valid) PyErr_Format(PyExc_ValueError, "a payload does not hold %zu values", value_count);
    PyObject *squared_norms = is_valid ? PyList_New(is_measured ? call.term_count : 0) : NULL;
    for (Py_ssize_t i = 0; squared_norms && i < PyList_Size(squared_norms); i++) {
        PyObject *squared_norm = PyFloat_FromDouble(combine_squares(&decoders[i]));
        if (!squared_norm || PyList_SetItem(squared_norms, i, squared_norm)) Py_CLEAR(squared_norms);
    }
    PyMem_Free(decoders);
    Py_XDECREF(close_fold(&call));
    return squared_norms;
}

static PyObject *compute_squared_norm(PyObject *module, PyObject *arguments) {
    Py_buffer payload;
    Py_ssize_t value_count;
    if (!PyArg_ParseTuple(arguments, "y*n", &payload, &value_count)) return NULL;
    double sum = NAN;
    Py_BEGIN_ALLOW_THREADS
    if (value_count >= 0) sum = sum_squares(payload.buf, (size_t)payload.len, (size_t)value_count);
    Py_END_ALLOW_THREADS
    PyBuffer_Release(&payload);
    return PyFloat_FromDouble(sum);
}

static PyObject *encode(PyObject *module, PyObject *arguments) {
    Py_buffer values, base = {0};
    if (!PyArg_ParseTuple(arguments, "y*|y*", &values, &base)) return NULL;
    size_t value_count = (size_t)values.len / 4, buffer_size = get_buffer_size(value_count), size;
    PyObject *buffer = NULL, *result = NULL;
    if (check_size(&values, 4 * value_count) && (!base.obj || check_size(&base, 4 * value_count)) &&
        (buffer = PyBytes_FromStringAndSize(NULL, (Py_ssize_t)buffer_size))) {
        uint8_t *content = (uint8_t *)PyBytes_AsString(buffer);
        Py_BEGIN_ALLOW_THREADS
        size = encode_values(values.buf, base.buf, value_count, content);
        Py_END_ALLOW_THREADS
        PyObject *view = NULL;
        if (size == INEXACT_STEP) result = Py_NewRef(Py_None);
        else if ((view = PyMemoryView_FromObject(buffer)))
            result = PySequence_GetSlice(view, (Py_ssize_t)(buffer_size - size), (Py_ssize_t)buffer_size);
        Py_XDECREF(view);
    }
    Py_XDECREF(buffer);
    PyBuffer_Release(&base);
    PyBuffer_Release(&values);
    return result;
}

static PyObject *select_instruction_set(PyObject *module, PyObject *name) {
    const char *text = PyUnicode_AsUTF8AndSize(name, NULL);
    if (!text) return NULL;
    const Kernels *selected = find_kernels(text);
    if (selected) kernels = selected;
    return PyBool_FromLong(selected != NULL);
}

static PyMethodDef methods[] = {
    {"fold", fold, METH_VARARGS, NULL},
    {"compute_squared_norm", compute_squared_norm, METH_VARARGS, NULL},
    {"encode", encode, METH_VARARGS, NULL},
    {"select_instruction_set", select_instruction_set, METH_O, NULL},
    {NULL},
};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "_lossless", .m_methods = methods};

PyMODINIT_FUNC PyInit__lossless(void) {
    initialize_kernels();
    return PyModuleDef_Init(&definition);
}
#endif
