/* The work of each training step on host tensors, which would take dozens of PyTorch operations on
 * a cold cache. The callers have Python code with the same results. See journal/step-rate.md.
 */
#define Py_LIMITED_API 0x030B0000
#include <Python.h>

#include <stdint.h>
#include <string.h>

#if defined(__x86_64__) && defined(__GLIBC__) && __has_attribute(target_clones)
#define MULTIVERSIONED __attribute__((target_clones("avx512f", "avx2", "default")))
#else
#define MULTIVERSIONED
#endif

enum { BLOCK_BYTES = 4096, PREFETCH_BYTES = 8192 };
enum { PREFETCH_RANGE_COUNT = 12, LANE_COUNT = 32, BFLOAT16_NAN = 0x7FC0 };

typedef struct {
    const char *address;
    int64_t size;
} Range;

/* Compares the ranges with `content`, or with `is_copied` writes them to it. */
static int visit_ranges(const Range *ranges, Py_ssize_t count, char *content, int is_copied) {
    for (Py_ssize_t i = 0; i < count; content += ranges[i++].size) {
        if (i + PREFETCH_RANGE_COUNT < count) {
            const Range *next = &ranges[i + PREFETCH_RANGE_COUNT];
            __builtin_prefetch(next->address);
            __builtin_prefetch(next->address + next->size / 2);
            __builtin_prefetch(next->address + next->size - 1);
        }
        if (is_copied) memcpy(content, ranges[i].address, (size_t)ranges[i].size);
        else if (memcmp(content, ranges[i].address, (size_t)ranges[i].size)) return 0;
    }
    return 1;
}

static PyObject *read_ranges(PyObject *module, PyObject *arguments) {
    PyObject *table, *previous;
    if (!PyArg_ParseTuple(arguments, "SY", &table, &previous)) return NULL;
    const Range *ranges = (const Range *)PyBytes_AsString(table);
    const Py_ssize_t count = PyBytes_Size(table) / (Py_ssize_t)sizeof(Range);
    Py_ssize_t size = 0;
    for (Py_ssize_t i = 0; i < count; i++) size += ranges[i].size;
    if (size == PyByteArray_Size(previous) && visit_ranges(ranges, count, PyByteArray_AsString(previous), 0))
        return Py_NewRef(previous);
    PyObject *content = PyByteArray_FromStringAndSize(NULL, size);
    if (content) visit_ranges(ranges, count, PyByteArray_AsString(content), 1);
    return content;
}

/* Chains the XXH3 of each block. The hardware alone does not prefetch across pages. */
static PyObject *hash_ranges(PyObject *module, PyObject *arguments) {
    PyObject *table;
    unsigned long long function_address;
    if (!PyArg_ParseTuple(arguments, "SK", &table, &function_address)) return NULL;
    uint64_t (*const hash_block)(const void *, size_t) = (void *)function_address;
    const Range *ranges = (const Range *)PyBytes_AsString(table);
    Py_ssize_t count = PyBytes_Size(table) / (Py_ssize_t)sizeof(Range);
    uint64_t hash = 0;
    Py_BEGIN_ALLOW_THREADS
    while (count--) { /* the optimizer's last writes are still in the nearest cache */
        const Range range = ranges[count];
        for (int64_t start = 0, prefetched = 0; start < range.size; start += BLOCK_BYTES) {
            for (; prefetched < range.size && prefetched < start + PREFETCH_BYTES; prefetched += 64)
                __builtin_prefetch(range.address + prefetched, 0, 2);
            const int64_t size = range.size - start < BLOCK_BYTES ? range.size - start : BLOCK_BYTES;
            const uint64_t pair[] = {hash, hash_block(range.address + start, (size_t)size)};
            hash = hash_block(pair, sizeof pair);
        }
    }
    Py_END_ALLOW_THREADS
    return PyLong_FromUnsignedLongLong(hash);
}

/* Returns the bits of the nearest bfloat16, with one value for both zeros and one for each NaN. */
static inline uint32_t round_to_word(uint32_t bits) {
    const uint32_t word = (bits + 0x7FFF + (bits >> 16 & 1)) >> 16;
    const uint32_t finite_word = word == 0x8000 ? 0 : word;
    return (int32_t)(bits & 0x7FFFFFFF) > 0x7F800000 ? BFLOAT16_NAN : finite_word;
}

/* The difference wraps around in 16 bits. */
static inline uint32_t hash_element(uint32_t bits, uint32_t last_word, uint32_t weight) {
    return ((((round_to_word(bits) - last_word) & 0xFFFF) ^ 0x8000) - 0x8000) * weight;
}

MULTIVERSIONED static uint32_t hash_row(const uint32_t *row, const int32_t *indexes, Py_ssize_t line_count,
                                        Py_ssize_t line_size, const uint32_t *weights) {
    uint32_t sums[LANE_COUNT] = {0}, sum = 0;
    for (Py_ssize_t line = 0; line < line_count; line++, weights += line_size) {
        const uint32_t *values = row + (indexes ? indexes[line] : line) * line_size;
        const uint32_t last_word = round_to_word(values[line_size - 1]);
        Py_ssize_t i = 0;
        for (; i + LANE_COUNT <= line_size; i += LANE_COUNT)
            for (int j = 0; j < LANE_COUNT; j++) sums[j] += hash_element(values[i + j], last_word, weights[i + j]);
        for (; i < line_size; i++) sum += hash_element(values[i], last_word, weights[i]);
    }
    for (int j = 0; j < LANE_COUNT; j++) sum += sums[j];
    return sum;
}

static PyObject *hash_rows(PyObject *module, PyObject *arguments) {
    unsigned long long values_address, weights_address, indexes_address;
    Py_ssize_t row_count, row_size, line_count, line_size;
    if (!PyArg_ParseTuple(arguments, "KnnKnnK", &values_address, &row_count, &row_size,
                          &indexes_address, &line_count, &line_size, &weights_address))
        return NULL;
    const uint32_t *values = (const uint32_t *)values_address, *weights = (const uint32_t *)weights_address;
    const int32_t *indexes = (const int32_t *)indexes_address;
    PyObject *result = PyList_New(row_count);
    for (Py_ssize_t row = 0; result && row < row_count; row++, values += row_size) {
        PyObject *item = PyLong_FromLong((int32_t)hash_row(values, indexes, line_count, line_size, weights));
        if (!item || PyList_SetItem(result, row, item)) Py_CLEAR(result);
    }
    return result;
}

/* Returns whether `table` has the keys and values at `*index` of `members`, and advances that. */
static int has_members(PyObject *table, PyObject *members, Py_ssize_t *index) {
    PyObject *key, *value;
    for (Py_ssize_t position = 0; PyDict_Next(table, &position, &key, &value); *index += 2)
        if (*index + 2 > PyList_Size(members) || PyList_GetItem(members, *index) != key ||
            PyList_GetItem(members, *index + 1) != value)
            return 0;
    return 1;
}

static PyObject *match_members(PyObject *module, PyObject *arguments) {
    PyObject *namespaces, *names, *members;
    if (!PyArg_ParseTuple(arguments, "O!O!O!", &PyList_Type, &namespaces, &PyTuple_Type, &names,
                          &PyList_Type, &members))
        return NULL;
    Py_ssize_t index = 0;
    for (Py_ssize_t i = 0; i < PyList_Size(namespaces); i++)
        for (Py_ssize_t j = 0; j < PyTuple_Size(names); j++) {
            PyObject *table = PyDict_GetItem(PyList_GetItem(namespaces, i), PyTuple_GetItem(names, j));
            if (!table || !PyDict_Check(table) || !has_members(table, members, &index)) Py_RETURN_FALSE;
        }
    return PyBool_FromLong(index == PyList_Size(members));
}

static PyMethodDef methods[] = {
    {"read_ranges", read_ranges, METH_VARARGS, NULL},
    {"hash_ranges", hash_ranges, METH_VARARGS, NULL},
    {"hash_rows", hash_rows, METH_VARARGS, NULL},
    {"match_members", match_members, METH_VARARGS, NULL},
    {NULL},
};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "_host_kernels", .m_methods = methods};

PyMODINIT_FUNC PyInit__host_kernels(void) { return PyModuleDef_Init(&definition); }
