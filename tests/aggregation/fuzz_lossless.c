/* A libFuzzer target for the lossless encoding. test_lossless.py builds and runs it.
 *
 * Each input is used as values to encode, as a corruption of their payload, and as a payload.
 */
#define OMIT_PYTHON_INTERFACE
#include "_lossless.c"

#include <stdlib.h>

#define CHECK(condition) ((condition) ? (void)0 : abort())

static const char *const INSTRUCTION_SETS[] = {"portable", "avx2", "avx512"};

/* The exact size lets AddressSanitizer see a read of one byte too many. */
static uint8_t *copy_bytes(const uint8_t *bytes, size_t size) { return memcpy(malloc(size), bytes, size); }

static int are_values_equal(const uint8_t *left, const uint8_t *right, size_t value_count) {
    for (size_t i = 0; i < value_count; i++) {
        float values[2];
        memcpy(&values[0], left + 4 * i, 4), memcpy(&values[1], right + 4 * i, 4);
        if (memcmp(&values[0], &values[1], 4) && !(isnan(values[0]) && isnan(values[1]))) return 0;
    }
    return 1;
}

/* Every instruction set must agree with the portable one, and with `expected` unless it is NULL. */
static void check_decoding(const uint8_t *bytes, size_t size, size_t value_count, const uint8_t *expected) {
    uint8_t *payload = copy_bytes(bytes, size), *first = malloc(4 * value_count), *output = malloc(4 * value_count);
    float *parent = malloc(4 * value_count);
    for (size_t i = 0; i < value_count; i++) parent[i] = -0.0f; /* the identity of addition */
    int is_first_valid = 0;
    for (size_t i = 0; i < 3; i++) {
        if (!(kernels = find_kernels(INSTRUCTION_SETS[i]))) continue;
        Term term = {.payload = {.buf = payload, .len = (Py_ssize_t)size}, .weight = 1};
        Decoder decoder;
        int is_valid = fold_terms(i ? output : first, (uint8_t *)parent, value_count, &term, &decoder, 1, SUMS | SQUARES);
        double squared_norm = sum_squares(payload, size, value_count), fused = is_valid ? combine_squares(&decoder) : NAN;
        CHECK(squared_norm == fused || (isnan(squared_norm) && isnan(fused)));
        if (!i) is_first_valid = is_valid;
        else CHECK(is_valid == is_first_valid && (!is_valid || are_values_equal(first, output, value_count)));
    }
    CHECK(!expected || (is_first_valid && are_values_equal(first, expected, value_count)));
    free(parent), free(output), free(first), free(payload);
}

/* A step that the encoder calls exact must turn `base` into `values`. */
static void check_step(const uint8_t *values, const uint8_t *base, size_t value_count) {
    size_t buffer_size = get_buffer_size(value_count);
    uint8_t *buffer = malloc(buffer_size), *output = malloc(4 * value_count);
    for (size_t i = 0; i < 3; i++) {
        if (!(kernels = find_kernels(INSTRUCTION_SETS[i]))) continue;
        size_t size = encode_values(values, base, value_count, buffer);
        if (size == INEXACT_STEP) continue;
        Term term = {.payload = {.buf = buffer + buffer_size - size, .len = (Py_ssize_t)size}, .weight = 1};
        CHECK(fold_terms(output, base, value_count, &term, &(Decoder){0}, 1, SUMS) && are_values_equal(output, values, value_count));
    }
    free(output), free(buffer);
}

int LLVMFuzzerInitialize(int *argument_count, char ***arguments) {
    initialize_kernels();
    return 0;
}

int LLVMFuzzerTestOneInput(const uint8_t *data, size_t data_size) {
    if (data_size < 8) return 0;
    uint16_t parameters[4];
    memcpy(parameters, data, sizeof parameters);
    data += sizeof parameters, data_size -= sizeof parameters;
    check_decoding(data, data_size, parameters[0] % 8192, NULL);

    size_t value_count = data_size / 4, buffer_size = get_buffer_size(value_count), size = 0;
    uint8_t *values = copy_bytes(data, 4 * value_count), *buffer = malloc(buffer_size), *payload = NULL;
    for (size_t i = 0; i < 3; i++) {
        if (!(kernels = find_kernels(INSTRUCTION_SETS[i]))) continue;
        size_t own_size = encode_values(values, NULL, value_count, buffer);
        if (!i) size = own_size, payload = copy_bytes(buffer + buffer_size - size, size);
        CHECK(own_size == size && !memcmp(payload, buffer + buffer_size - size, size));
    }
    check_decoding(payload, size, value_count, values);
    check_step(values, values + 4 * (value_count - value_count / 2), value_count / 2);
    if (size) {
        check_decoding(payload, parameters[1] % size, value_count, NULL);
        payload[parameters[2] % size] ^= (uint8_t)parameters[3];
        check_decoding(payload, size, value_count, NULL);
    }
    free(payload), free(buffer), free(values);
    return 0;
}
