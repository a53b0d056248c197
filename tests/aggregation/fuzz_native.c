/* A libFuzzer target for the encodings of fixed size. test_kernels.py builds and runs it.
 *
 * Each input is used as a payload of every encoding, and as values to quantize and to add.
 */
#define OMIT_PYTHON_INTERFACE
#include "_native.c"

#include <stdlib.h>

#define CHECK(condition) ((condition) ? (void)0 : abort())

/* The exact size lets AddressSanitizer see a read of one byte too many. */
static void *copy_bytes(const void *bytes, size_t size) { return memcpy(malloc(size), bytes, size); }

static float *decode_payload(Encoding encoding, char *payload, Py_ssize_t value_count) {
    float *output = malloc(4 * value_count);
    fold_values(encoding, output, NULL, &(Term){.payload.buf = payload, .weight = 1}, 1, value_count);
    return output;
}

/* Each kernel that this CPU can run must give the bits of the portable loop. */
static void check_int4_kernels(char *payload, const float *parent, Py_ssize_t value_count) {
    const Term terms[] = {{.payload.buf = payload, .weight = 0.3f}, {.payload.buf = payload, .weight = 900}};
    float *expected = malloc(4 * value_count), *sums = malloc(4 * value_count);
    FOR_EACH_GROUP(value_count, fold_group(INT4, expected, parent, terms, 2, value_count, start, size))
    for (int is_wide = 0; is_wide < 2; is_wide++) {
        Py_ssize_t count = is_wide ? IF_AVX512(fold_int4_groups(sums, parent, terms, 2, value_count))
                                   : IF_AVX2(fold_int4_halves(sums, parent, terms, 2, value_count));
        for (Py_ssize_t i = 0; i < count; i++)
            CHECK(!memcmp(sums + i, expected + i, 4) || (isnan(sums[i]) && isnan(expected[i])));
    }
    free(sums), free(expected);
}

/* A finite norm is what admits a payload, so it must imply finite values. */
static void check_payload(Encoding encoding, const uint8_t *data, Py_ssize_t value_count) {
    char *payload = copy_bytes(data, get_offset(encoding, value_count, value_count));
    float *values = decode_payload(encoding, payload, value_count);
    double squared_norm = sum_squares(encoding, payload, value_count), expected = 0;
    for (Py_ssize_t i = 0; i < value_count; i++) expected += (double)values[i] * values[i];
    CHECK(!isfinite(squared_norm) || fabs(squared_norm - expected) <= 1e-4 * squared_norm + 1e-37);
    if (encoding == INT4) check_int4_kernels(payload, value_count % 2 ? values : NULL, value_count);
    free(values), free(payload);
}

static void check_quantization(Encoding encoding, const float *values, Py_ssize_t value_count) {
    char *payload = malloc(get_offset(encoding, value_count, value_count));
    quantize_values(encoding, payload, values, value_count);
    float *decoded = decode_payload(encoding, payload, value_count);
    for (Py_ssize_t i = 0; i < value_count; i++) {
        float scale = ((Float32 *)payload)[i / GROUP_SIZE];
        if (isfinite(scale * (get_max_element(encoding) + 1)))
            CHECK(fabs((double)decoded[i] - values[i]) <= 0.5001 * scale);
    }
    free(decoded), free(payload);
}

int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) {
    Py_ssize_t value_count = size / 4;
    for (Encoding encoding = INT4; encoding <= FLOAT32; encoding *= 2)
        if (get_offset(encoding, value_count, value_count) <= (Py_ssize_t)size)
            check_payload(encoding, data, value_count);
    float *values = copy_bytes(data, 4 * value_count), *sums = malloc(4 * value_count), largest;
    check_quantization(INT4, values, value_count);
    check_quantization(INT8, values, value_count);
    add_value_quotients(sums, size % 2 ? values : NULL, values, 3, 0.7f, value_count, &largest);
    for (Py_ssize_t i = 0; i < value_count; i++) CHECK(isnan(largest) || fabsf(sums[i]) <= largest);
    add_rounded_values((Bits32 *)sums, values, 1000, value_count, &largest);
    for (Py_ssize_t i = 0; i < value_count; i++) CHECK(isnan(largest) || fabsf(values[i]) <= largest);
    free(sums), free(values);
    return 0;
}
