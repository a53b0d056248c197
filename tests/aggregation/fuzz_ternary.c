/* A libFuzzer target for the ternary encoding. test_kernels.py builds and runs it.
 *
 * Each input is used as a payload, and as values to quantize. Every buffer has its exact size.
 */
#define OMIT_PYTHON_INTERFACE
#include "_ternary.c"

#include <stdlib.h>

#define CHECK(condition) ((condition) ? (void)0 : abort())

/* Returns whether `payload` is admitted. Its norm must then be that of the decoded `output`. */
static int decode_payload(float *output, uint8_t *payload, Py_ssize_t value_count) {
    fold_values(output, NULL, &(Term){.payload.buf = payload, .weight = 1}, 1, value_count);
    double squared_norm = sum_squares(payload, value_count), expected = 0;
    for (Py_ssize_t i = 0; i < value_count; i++) expected += (double)output[i] * output[i];
    CHECK(isnan(squared_norm) || fabs(squared_norm - expected) <= 1e-9 * squared_norm);
    return !isnan(squared_norm);
}

int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) {
    Py_ssize_t value_count = size / 4, payload_size = get_offset(value_count, value_count);
    uint8_t *payload = memcpy(malloc(payload_size), data, payload_size);
    float *values = memcpy(malloc(4 * value_count), data, 4 * value_count);
    float *decoded = malloc(4 * value_count);
    decode_payload(decoded, payload, value_count);
    quantize_values(payload, values, value_count, size % 2);
    if (decode_payload(decoded, payload, value_count)) {
        double squared_error = 0, squared_norm = 0;
        for (Py_ssize_t i = 0; i < value_count; i++) {
            CHECK(isfinite(values[i]) && (!decoded[i] || (double)decoded[i] * values[i] > 0));
            squared_error += pow((double)decoded[i] - values[i], 2);
            squared_norm += pow(values[i], 2);
        }
        CHECK(squared_error <= squared_norm); /* which bounds a residual */
    }
    free(decoded), free(values), free(payload);
    return 0;
}
