/* The loops of chunk_io.py. Each releases the GIL once for a whole chunk, and handles it in tiles
 * that stay in the L2 cache. See journal/site-throughput.md.
 *
 * Nothing is linked: `bind_functions` receives the XXH3 of the xxhash package.
 */
#define Py_LIMITED_API 0x030B0000
#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include <errno.h>
#include <fcntl.h>
#include <stdint.h>
#include <string.h>
#include <unistd.h>

#if defined(__x86_64__) && defined(__GLIBC__)
#define VECTORIZED __attribute__((target_clones("avx2", "default")))
#else
#define VECTORIZED
#endif

enum {
    READ_TILE_BYTES = 128 << 10,
    WRITE_TILE_BYTES = 256 << 10, /* WRITE_BYTES of storage/files.py */
    MAGNITUDE_MASK = 0x7FFFFFFF,
    INFINITY_BITS = 0x7F800000,
    END_OF_FILE = -1,
};

/* In the order of XXH3_FUNCTION_NAMES in chunk_io.py. */
static struct {
    void *(*create_state)(void);
    int (*free_state)(void *state);
    int (*reset)(void *state, uint64_t seed);
    int (*update)(void *state, const void *input, size_t size);
    uint64_t (*digest)(const void *state);
} xxh3;

typedef struct {
    int descriptor;
    long long offset;
    unsigned long long index; /* the seed of its checksums */
} Chunk;

static void *start_checksum(Chunk chunk) {
    void *state = xxh3.create_state();
    if (state) xxh3.reset(state, chunk.index);
    return state;
}

static unsigned long long finish_checksum(void *state) {
    uint64_t checksum = state ? xxh3.digest(state) : 0;
    xxh3.free_state(state);
    return checksum;
}

/* This and the next three functions return 0, an errno or END_OF_FILE. */
static int read_tiles(Chunk chunk, size_t start, char *output, size_t size, void *state) {
    for (size_t offset = 0; offset < size;) {
        ssize_t count = pread(chunk.descriptor, output + offset, Py_MIN(size - offset, READ_TILE_BYTES),
                              chunk.offset + (off_t)(start + offset));
        if (count < 0 && errno == EINTR) continue;
        if (count <= 0) return count ? errno : END_OF_FILE;
        xxh3.update(state, output + offset, (size_t)count);
        offset += (size_t)count;
    }
    return 0;
}

static int write_tiles(Chunk chunk, const char *payload, size_t size, char *copy, void *state) {
#ifdef __linux__
    /* As in ChunkFile.write_chunk. If the cause of a failure matters, the write reports it. */
    if (size) (void)!fallocate(chunk.descriptor, 0, chunk.offset, (off_t)size);
#endif
    for (size_t offset = 0; offset < size;) {
        off_t position = chunk.offset + (off_t)offset; /* an aligned tile takes a single folio */
        size_t tile_size = Py_MIN(size - offset, WRITE_TILE_BYTES - (size_t)position % WRITE_TILE_BYTES);
        ssize_t count = pwrite(chunk.descriptor, payload + offset, tile_size, position);
        if (count < 0 && errno == EINTR) continue;
        if (count <= 0) return count ? errno : EIO;
        xxh3.update(state, payload + offset, (size_t)count);
        if (copy && copy != payload) memcpy(copy + offset, payload + offset, (size_t)count);
        offset += (size_t)count;
    }
    return 0;
}

typedef struct {
    Py_buffer trained;
    uint32_t used_bits;         /* the union of the trained values' bits */
    uint32_t largest_magnitude; /* the bits of the largest absolute delta */
} Part;

VECTORIZED static void subtract_tile(Part *part, const char *restrict trained, char *restrict values,
                                     size_t size) {
    uint32_t used_bits = part->used_bits, largest_magnitude = part->largest_magnitude;
    for (size_t offset = 0; offset < size; offset += 4) {
        union { float value; uint32_t bits; } minuend, delta;
        memcpy(&minuend, trained + offset, 4);
        memcpy(&delta, values + offset, 4);
        delta.value = minuend.value - delta.value;
        memcpy(values + offset, &delta, 4);
        used_bits |= minuend.bits;
        largest_magnitude = Py_MAX(largest_magnitude, delta.bits & MAGNITUDE_MASK);
    }
    part->used_bits = used_bits, part->largest_magnitude = largest_magnitude;
}

static int subtract_parts(Chunk chunk, Part *parts, size_t part_count, char *output, void *base_state,
                          void *delta_state) {
    size_t start = 0;
    for (Part *part = parts; part < parts + part_count; part++)
        for (size_t offset = 0, size; offset < (size_t)part->trained.len; offset += size, start += size) {
            size = Py_MIN((size_t)part->trained.len - offset, READ_TILE_BYTES);
            int error = read_tiles(chunk, start, output + start, size, base_state);
            if (error) return error;
            subtract_tile(part, (const char *)part->trained.buf + offset, output + start, size);
            xxh3.update(delta_state, output + start, size);
        }
    return 0;
}

/* The Python interface; see _chunk_io.pyi. */

static PyObject *raise_os_error(int error) {
    errno = error == END_OF_FILE ? EIO : error;
    return PyErr_SetFromErrno(PyExc_OSError);
}

static int check_size(Py_ssize_t size, Py_ssize_t expected_size) {
    if (size != expected_size)
        PyErr_Format(PyExc_ValueError, "a buffer has %zd bytes; expected %zd", size, expected_size);
    return size == expected_size;
}

static PyObject *bind_functions(PyObject *module, PyObject *arguments) {
    const char *table;
    Py_ssize_t size;
    if (!PyArg_ParseTuple(arguments, "y#", &table, &size) || !check_size(size, sizeof xxh3)) return NULL;
    memcpy(&xxh3, table, sizeof xxh3);
    Py_RETURN_NONE;
}

static PyObject *read_chunk(PyObject *module, PyObject *arguments) {
    Chunk chunk;
    Py_buffer output;
    if (!PyArg_ParseTuple(arguments, "(iLK)w*", &chunk.descriptor, &chunk.offset, &chunk.index, &output))
        return NULL;
    void *state = start_checksum(chunk);
    int error = ENOMEM;
    Py_BEGIN_ALLOW_THREADS
    if (state) error = read_tiles(chunk, 0, output.buf, (size_t)output.len, state);
    Py_END_ALLOW_THREADS
    PyBuffer_Release(&output);
    unsigned long long checksum = finish_checksum(state);
    if (error == END_OF_FILE) Py_RETURN_NONE;
    return error ? raise_os_error(error) : PyLong_FromUnsignedLongLong(checksum);
}

static PyObject *write_chunk(PyObject *module, PyObject *arguments) {
    Chunk chunk;
    Py_buffer payload, copy = {0};
    if (!PyArg_ParseTuple(arguments, "(iLK)y*|w*", &chunk.descriptor, &chunk.offset, &chunk.index,
                          &payload, &copy))
        return NULL;
    PyObject *result = NULL;
    if (!copy.obj || check_size(copy.len, payload.len)) {
        void *state = start_checksum(chunk);
        int error = ENOMEM;
        Py_BEGIN_ALLOW_THREADS
        if (state) error = write_tiles(chunk, payload.buf, (size_t)payload.len, copy.buf, state);
        Py_END_ALLOW_THREADS
        unsigned long long checksum = finish_checksum(state);
        result = error ? raise_os_error(error) : PyLong_FromUnsignedLongLong(checksum);
    }
    PyBuffer_Release(&payload);
    PyBuffer_Release(&copy);
    return result;
}

static PyObject *build_summaries(const Part *parts, Py_ssize_t part_count) {
    PyObject *summaries = PyList_New(part_count);
    for (Py_ssize_t i = 0; summaries && i < part_count; i++) {
        uint32_t magnitude = parts[i].largest_magnitude;
        PyObject *summary = Py_BuildValue("IOO", parts[i].used_bits, magnitude ? Py_True : Py_False,
                                          magnitude < INFINITY_BITS ? Py_True : Py_False);
        if (!summary || PyList_SetItem(summaries, i, summary)) Py_CLEAR(summaries);
    }
    return summaries;
}

static PyObject *subtract_base(PyObject *module, PyObject *arguments) {
    Chunk chunk;
    Py_buffer output;
    PyObject *items, *result = NULL;
    if (!PyArg_ParseTuple(arguments, "(iLK)O!w*", &chunk.descriptor, &chunk.offset, &chunk.index,
                          &PyTuple_Type, &items, &output))
        return NULL;
    Py_ssize_t part_count = PyTuple_Size(items), size = 0;
    Part *parts = PyMem_Calloc((size_t)part_count, sizeof *parts);
    int is_valid = parts || PyErr_NoMemory();
    for (Py_ssize_t i = 0; is_valid && i < part_count; i++) {
        Py_buffer *trained = &parts[i].trained;
        is_valid = !PyObject_GetBuffer(PyTuple_GetItem(items, i), trained, PyBUF_SIMPLE) &&
                   check_size(trained->len, trained->len / 4 * 4);
        size += trained->len;
    }
    if (is_valid && check_size(output.len, size)) {
        void *base_state = start_checksum(chunk), *delta_state = start_checksum(chunk);
        int error = ENOMEM;
        Py_BEGIN_ALLOW_THREADS
        if (base_state && delta_state)
            error = subtract_parts(chunk, parts, (size_t)part_count, output.buf, base_state, delta_state);
        Py_END_ALLOW_THREADS
        unsigned long long base_checksum = finish_checksum(base_state);
        unsigned long long checksum = finish_checksum(delta_state);
        result = error ? raise_os_error(error)
                       : Py_BuildValue("KKN", base_checksum, checksum, build_summaries(parts, part_count));
    }
    for (Py_ssize_t i = 0; parts && i < part_count; i++) PyBuffer_Release(&parts[i].trained);
    PyMem_Free(parts);
    PyBuffer_Release(&output);
    return result;
}

static PyMethodDef methods[] = {
    {"bind_functions", bind_functions, METH_VARARGS, NULL},
    {"read_chunk", read_chunk, METH_VARARGS, NULL},
    {"write_chunk", write_chunk, METH_VARARGS, NULL},
    {"subtract_base", subtract_base, METH_VARARGS, NULL},
    {NULL},
};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "_chunk_io", .m_methods = methods};

PyMODINIT_FUNC PyInit__chunk_io(void) { return PyModuleDef_Init(&definition); }
