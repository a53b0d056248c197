/* `advance`, which _native.c and _ternary.c both define: a chunk's whole finalization, in one pass.
 *
 * `advance_in_passes` in advance.py defines the results. Include this after _groups.h, and after
 * the module's `add_rounded_step`, which encodes one group of a step and adds it to the base.
 */

typedef struct {
    char *payload;
    /* Outputs. Without momentum, or without a new residual, that array is NULL. */
    Float32 *values, *velocity, *residual;
    /* Inputs. An old velocity or residual of NULL is absent. */
    const Float32 *base, *sum, *old_velocity, *old_residual;
    float divisor, factor, momentum;
    Py_ssize_t value_count;
    float largest_value, largest_velocity, largest_residual; /* magnitudes, of the outputs */
} Advance;

INLINE const Float32 *prefetch_group(const Float32 *values, Py_ssize_t start) {
    for (int offset = 0; offset < 4 * GROUP_SIZE; offset += CACHE_LINE_BYTES)
        __builtin_prefetch((const void *)((uintptr_t)(values + start) + PREFETCH_BYTES + offset));
    return values + start;
}

INLINE void store_group(Float32 *restrict output, const float *restrict values,
                        int32_t *restrict largest_bits, int size) {
    for (int i = 0; i < size; i++) {
        output[i] = values[i];
        largest_bits[i] = Py_MAX(largest_bits[i], get_magnitude_bits(values[i]));
    }
}

INLINE float find_largest_lane(const int32_t *lanes) {
    int32_t bits = 0;
    for (int i = 0; i < GROUP_SIZE; i++) bits = Py_MAX(bits, lanes[i]);
    return convert_bits((uint32_t)bits);
}

INLINE void advance_group(int encoding, const Advance call, int32_t (*largest_bits)[GROUP_SIZE],
                          Py_ssize_t start, int size) {
    float step[GROUP_SIZE], result[GROUP_SIZE];
    const Float32 *sum = prefetch_group(call.sum, start), *base = prefetch_group(call.base, start);
    for (int i = 0; i < size; i++) step[i] = sum[i] / call.divisor;
    if (call.velocity) {
        if (call.old_velocity) {
            const Float32 *old = prefetch_group(call.old_velocity, start);
            for (int i = 0; i < size; i++) result[i] = call.momentum * old[i] + step[i];
        } else
            for (int i = 0; i < size; i++) result[i] = step[i];
        prefetch_group(call.velocity, start);
        store_group(call.velocity + start, result, largest_bits[1], size);
        for (int i = 0; i < size; i++) step[i] += call.momentum * result[i];
    }
    for (int i = 0; i < size; i++) step[i] *= call.factor;
    if (call.old_residual) {
        const Float32 *old = prefetch_group(call.old_residual, start);
        for (int i = 0; i < size; i++) step[i] = old[i] + step[i];
    }
    add_rounded_step(encoding, result, base, step, call.payload, call.value_count, start, size);
    store_group(call.values + start, result, largest_bits[0], size);
    if (call.residual) {
        for (int i = 0; i < size; i++) result[i] = base[i] - result[i] + step[i];
        prefetch_group(call.residual, start);
        store_group(call.residual + start, result, largest_bits[2], size);
    }
}

INLINE void advance_groups(int encoding, Advance *call) {
    int32_t largest_bits[3][GROUP_SIZE] = {0};
    const Advance constants = *call;
    FOR_EACH_GROUP(constants.value_count, advance_group(encoding, constants, largest_bits, start, size))
    call->largest_value = find_largest_lane(largest_bits[0]);
    call->largest_velocity = find_largest_lane(largest_bits[1]);
    call->largest_residual = find_largest_lane(largest_bits[2]);
}

#ifndef OMIT_PYTHON_INTERFACE

enum { ADVANCE_OUTPUT_COUNT = 3, ADVANCE_ARRAY_COUNT = 7 };

/* Parses (payload, arrays, divisor, factor, momentum), where `arrays` has those of `Advance`, in
 * order. Runs `kernel`, and returns the three largest magnitudes, or NULL with an exception. */
static PyObject *run_advance(PyObject *arguments, int encoding,
                             Py_ssize_t (*get_payload_size)(int, Py_ssize_t),
                             void (*kernel)(int, Advance *)) {
    Advance call = {0};
    Py_buffer payload, arrays[ADVANCE_ARRAY_COUNT] = {0};
    PyObject *items[ADVANCE_ARRAY_COUNT];
    if (!PyArg_ParseTuple(arguments, "w*(OOOOOOO)fff", &payload, items, items + 1, items + 2, items + 3,
                          items + 4, items + 5, items + 6, &call.divisor, &call.factor, &call.momentum))
        return NULL;
    int is_valid = 1;
    for (int i = 0; is_valid && i < ADVANCE_ARRAY_COUNT; i++) {
        const int is_required = i == 0 || i == 3 || i == 4;
        if (items[i] == Py_None && !is_required) continue;
        is_valid = !PyObject_GetBuffer(items[i], arrays + i,
                                       i < ADVANCE_OUTPUT_COUNT ? PyBUF_WRITABLE : PyBUF_SIMPLE);
        call.value_count = arrays[0].len / 4;
        if (is_valid && (arrays[i].len != 4 * call.value_count ||
                         payload.len != get_payload_size(encoding, call.value_count))) {
            PyErr_Format(PyExc_ValueError, "the buffers do not all hold %zd values", call.value_count);
            is_valid = 0;
        }
    }
    if (is_valid) {
        call.payload = payload.buf;
        call.values = arrays[0].buf, call.velocity = arrays[1].buf, call.residual = arrays[2].buf;
        call.base = arrays[3].buf, call.sum = arrays[4].buf;
        call.old_velocity = arrays[5].buf, call.old_residual = arrays[6].buf;
        Py_BEGIN_ALLOW_THREADS
        kernel(encoding, &call);
        Py_END_ALLOW_THREADS
    }
    for (int i = 0; i < ADVANCE_ARRAY_COUNT; i++) PyBuffer_Release(arrays + i);
    PyBuffer_Release(&payload);
    if (!is_valid) return NULL;
    return Py_BuildValue("ddd", (double)call.largest_value, (double)call.largest_velocity,
                         (double)call.largest_residual);
}
#endif
