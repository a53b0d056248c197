/* Times the instructions of AES-128-GCM on vectors of VECTOR_BITS, as a bound. It is no cipher:
 * each block has ten AES rounds and four carry-less products, and the reduction is omitted.
 *
 *     cc -O3 -mavx2 -maes -mpclmul -mvaes -mvpclmulqdq -DVECTOR_BITS=256 gcm_instruction_mix.c
 */
#include <immintrin.h>
#include <stdio.h>
#include <time.h>

#if VECTOR_BITS == 256
typedef __m256i Vector;
#define ENCRYPT_ROUND _mm256_aesenc_epi128
#define MULTIPLY _mm256_clmulepi64_epi128
#else
typedef __m128i Vector;
#define ENCRYPT_ROUND _mm_aesenc_si128
#define MULTIPLY _mm_clmulepi64_si128
#endif

enum { RECORD_BYTES = 16 << 10, VECTOR_COUNT = RECORD_BYTES / sizeof(Vector), RECORD_COUNT = 1 << 16 };
Vector record[VECTOR_COUNT], round_keys[10], hash_keys[8], counter, tag;

__attribute__((noipa)) static void process_vectors(Vector *vectors) {
    Vector states[8], sum = tag;
    for (int i = 0; i < 8; i++) states[i] = counter += 1;
    for (int round = 0; round < 10; round++)
        for (int i = 0; i < 8; i++) states[i] = ENCRYPT_ROUND(states[i], round_keys[round]);
    for (int i = 0; i < 8; i++) {
        Vector block = vectors[i], key = hash_keys[i];
        sum ^= MULTIPLY(block, key, 0) ^ MULTIPLY(block, key, 1) ^ MULTIPLY(block, key, 16) ^
               MULTIPLY(block, key, 17);
        vectors[i] = block ^ states[i];
    }
    tag = sum;
}

int main(void) {
    clock_t started_at = clock();
    for (int index = 0; index < RECORD_COUNT; index++)
        for (int start = 0; start < VECTOR_COUNT; start += 8) process_vectors(record + start);
    double seconds = (double)(clock() - started_at) / CLOCKS_PER_SEC;
    printf("%d bits: %.3f CPU s/GB\n", VECTOR_BITS, 1e9 * seconds / RECORD_COUNT / RECORD_BYTES);
}
