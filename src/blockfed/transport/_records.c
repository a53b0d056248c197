/* The record loops of session.py, without the GIL and with one call for a whole frame.
 *
 * Nothing is linked: `bind_functions` receives the OpenSSL that `cryptography` bundles.
 * See journal/turnaround.md.
 */
#define Py_LIMITED_API 0x030B0000
#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include <errno.h>
#include <poll.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <time.h>

#ifndef MSG_NOSIGNAL /* sockets.py sets SO_NOSIGPIPE instead */
#define MSG_NOSIGNAL 0
#endif
#ifndef MSG_MORE
#define MSG_MORE 0
#endif

enum {
    RECORD_BYTES = 16 << 10,
    MAX_ENCRYPTED_RECORD_BYTES = RECORD_BYTES + 256 + 5,
    MAX_OVERHEAD_BYTES = 2 * RECORD_BYTES,
    IO_BYTES = 192 << 10, /* per system call; small enough to stay in the L2 cache */
    SSL_ERROR_WANT_READ = 2,
};

/* In the order of NATIVE_FUNCTION_NAMES in direct_session.py. */
static struct {
    int (*SSL_read)(void *ssl, void *buffer, int size);
    int (*SSL_write)(void *ssl, const void *buffer, int size);
    int (*SSL_get_error)(const void *ssl, int result);
    void (*SSL_set_bio)(void *ssl, void *incoming_bio, void *outgoing_bio);
    const void *(*BIO_s_mem)(void);
    void *(*BIO_new)(const void *method);
    void *(*BIO_new_mem_buf)(const void *buffer, int size);
    long (*BIO_set_mem_eof_return)(void *bio, int result);
    long (*BIO_get_mem_data)(void *bio, char **data);
    int (*BIO_read)(void *bio, void *buffer, int size);
    int (*BIO_write)(void *bio, const void *buffer, int size);
} openssl;

typedef struct {
    void *ssl, *outgoing_bio;
    int descriptor;
    double wait_seconds; /* for which this call may still wait for the socket, in all */
} Connection;

static double get_monotonic_time(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return (double)now.tv_sec + (double)now.tv_nsec / 1e9;
}

/* Returns whether the socket became ready for `event` within `wait_seconds`. */
static int wait_for_socket(Connection *connection, short event) {
    if (connection->wait_seconds <= 0) return 0;
    struct pollfd request = {.fd = connection->descriptor, .events = event};
    double started_at = get_monotonic_time();
    int ready_count = poll(&request, 1, (int)(1000 * connection->wait_seconds));
    connection->wait_seconds -= get_monotonic_time() - started_at;
    return ready_count > 0;
}

/* Moves the unread input out of the memory that `borrowing_bio` reads. Returns 0 on failure. */
static int copy_unread_input(Connection connection, void *borrowing_bio) {
    char *data;
    int size = (int)openssl.BIO_get_mem_data(borrowing_bio, &data);
    void *bio = openssl.BIO_new(openssl.BIO_s_mem());
    int is_copied = bio && (!size || openssl.BIO_write(bio, data, size) == size);
    openssl.SSL_set_bio(connection.ssl, bio, connection.outgoing_bio);
    return is_copied;
}

typedef struct {
    Py_ssize_t size;
    int ssl_result;   /* of a failed SSL_read, and otherwise 1 */
    int socket_error; /* an errno, EPROTO for too much overhead, or -1 at the end */
} Reception;

static Reception receive_records(Connection connection, Py_buffer output, char *scratch) {
    Reception reception = {.ssl_result = 1};
    void *bio = NULL;
    Py_ssize_t ciphertext_size = 0;
    int may_wait = output.len > RECORD_BYTES; /* a smaller buffer may be a read-ahead, which never fills */
    while (reception.size < output.len) {
        int limit = (int)Py_MIN(output.len - reception.size, IO_BYTES);
        int result = openssl.SSL_read(connection.ssl, (char *)output.buf + reception.size, limit);
        if (result > 0) {
            reception.size += result;
            continue;
        }
        if (openssl.SSL_get_error(connection.ssl, result) != SSL_ERROR_WANT_READ) {
            reception.ssl_result = result;
            break;
        }
        /* As in session.py: key updates or padding could keep this loop busy without end. */
        if (ciphertext_size - reception.size > reception.size / 8 + MAX_OVERHEAD_BYTES) {
            reception.socket_error = EPROTO;
            break;
        }
        /* Reading little beyond `output` keeps the final copy small. */
        limit = Py_MIN(limit + MAX_ENCRYPTED_RECORD_BYTES, IO_BYTES);
        ssize_t size = recv(connection.descriptor, scratch, (size_t)limit, 0);
        if (size <= 0) {
            int error = size ? errno : -1;
            if (error == EAGAIN && may_wait && wait_for_socket(&connection, POLLIN)) continue;
            reception.socket_error = error;
            break;
        }
        ciphertext_size += size;
        bio = openssl.BIO_new_mem_buf(scratch, (int)size);
        openssl.SSL_set_bio(connection.ssl, bio, connection.outgoing_bio); /* frees the last one */
        if (!bio) return (Reception){0, 1, ENOMEM};
        openssl.BIO_set_mem_eof_return(bio, -1);
    }
    return !bio || copy_unread_input(connection, bio) ? reception : (Reception){0, 1, ENOMEM};
}

typedef struct {
    Py_ssize_t size;           /* of the encrypted part of the payload, or -1 on failure */
    int sent_size, batch_size; /* the ciphertext between these offsets is unsent */
} Transmission;

static Transmission send_records(Connection connection, Py_buffer prefix, Py_buffer payload,
                                 char *scratch) {
    Transmission state = {0};
    if (prefix.len && openssl.SSL_write(connection.ssl, prefix.buf, (int)prefix.len) != prefix.len)
        return (Transmission){.size = -1};
    for (;;) {
        int size = openssl.BIO_read(connection.outgoing_bio, scratch + state.batch_size,
                                    IO_BYTES - state.batch_size);
        state.batch_size += Py_MAX(size, 0);
        size = (int)Py_MIN(payload.len - state.size, RECORD_BYTES);
        if (size && state.batch_size + MAX_ENCRYPTED_RECORD_BYTES <= IO_BYTES) {
            if (openssl.SSL_write(connection.ssl, (char *)payload.buf + state.size, size) != size)
                return (Transmission){.size = -1};
            state.size += size;
            continue;
        }
        if (!state.batch_size) return state;
        int flags = MSG_NOSIGNAL | (size ? MSG_MORE : 0); /* no short packet inside a payload */
        /* The caller retries the unsent ciphertext, and so finds the cause of a failure. */
        do {
            ssize_t sent_size = send(connection.descriptor, scratch + state.sent_size,
                                     (size_t)(state.batch_size - state.sent_size), flags);
            if (sent_size < 0 && errno != EAGAIN) return state;
            state.sent_size += (int)Py_MAX(sent_size, 0);
        } while (state.sent_size < state.batch_size && wait_for_socket(&connection, POLLOUT));
        if (state.sent_size < state.batch_size) return state;
        state.sent_size = state.batch_size = 0;
    }
}

/* The Python interface; see _records.pyi. */

/* Shared by a thread's connections, so that it stays in the CPU's cache. */
static _Thread_local char thread_scratch[IO_BYTES];

static int parse_pointer(PyObject *address, void **pointer) {
    *pointer = PyLong_AsVoidPtr(address);
    return !PyErr_Occurred();
}

static PyObject *bind_functions(PyObject *module, PyObject *arguments) {
    Py_buffer table;
    if (!PyArg_ParseTuple(arguments, "y*", &table)) return NULL;
    int is_valid = table.len == sizeof openssl;
    if (is_valid) memcpy(&openssl, table.buf, sizeof openssl);
    else PyErr_Format(PyExc_ValueError, "the table must have %zu bytes", sizeof openssl);
    PyBuffer_Release(&table);
    return is_valid ? Py_NewRef(Py_None) : NULL;
}

static PyObject *receive_into(PyObject *module, PyObject *arguments) {
    Connection connection;
    Py_buffer output;
    if (!PyArg_ParseTuple(arguments, "O&O&idw*", parse_pointer, &connection.ssl, parse_pointer,
                          &connection.outgoing_bio, &connection.descriptor, &connection.wait_seconds,
                          &output))
        return NULL;
    /* A header takes microseconds and never waits, whereas a busy thread keeps the GIL for longer. */
    PyThreadState *thread_state = output.len > RECORD_BYTES ? PyEval_SaveThread() : NULL;
    Reception reception = receive_records(connection, output, thread_scratch);
    if (thread_state) PyEval_RestoreThread(thread_state);
    PyBuffer_Release(&output);
    return Py_BuildValue("nii", reception.size, reception.ssl_result, reception.socket_error);
}

static PyObject *send_payload(PyObject *module, PyObject *arguments) {
    Connection connection;
    Py_buffer prefix, payload;
    if (!PyArg_ParseTuple(arguments, "O&O&idy*y*", parse_pointer, &connection.ssl, parse_pointer,
                          &connection.outgoing_bio, &connection.descriptor, &connection.wait_seconds,
                          &prefix, &payload))
        return NULL;
    PyObject *result = NULL;
    if (prefix.len > IO_BYTES / 2) {
        PyErr_Format(PyExc_ValueError, "a prefix of %zd bytes is too large", prefix.len);
    } else {
        Transmission state;
        Py_BEGIN_ALLOW_THREADS
        state = send_records(connection, prefix, payload, thread_scratch);
        Py_END_ALLOW_THREADS
        /* The tuple's allocation may run a finalizer that sends, so the copy precedes it. */
        PyObject *unsent = PyBytes_FromStringAndSize(thread_scratch + state.sent_size,
                                                     state.batch_size - state.sent_size);
        result = Py_BuildValue("nN", state.size, unsent);
    }
    PyBuffer_Release(&prefix);
    PyBuffer_Release(&payload);
    return result;
}

static PyMethodDef methods[] = {
    {"bind_functions", bind_functions, METH_VARARGS, NULL},
    {"receive_into", receive_into, METH_VARARGS, NULL},
    {"send_payload", send_payload, METH_VARARGS, NULL},
    {NULL},
};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "_records", .m_methods = methods};

PyMODINIT_FUNC PyInit__records(void) { return PyModuleDef_Init(&definition); }
