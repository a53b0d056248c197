/* What the kernels of _native.c and _ternary.c share. Include Python.h, stdint.h and string.h first. */

#if !defined(__x86_64__) || !defined(__GLIBC__) || !__has_attribute(target_clones)
#define MULTIVERSIONED
#elif __GNUC__ >= 12
#define MULTIVERSIONED __attribute__((target_clones("arch=x86-64-v4", "avx2", "default")))
#else
#define MULTIVERSIONED __attribute__((target_clones("avx512f", "avx2", "default")))
#endif
#define INLINE static inline __attribute__((always_inline))

enum { GROUP_SIZE = 128, PREFETCH_BYTES = 2048, CACHE_LINE_BYTES = 64 };

/* A payload may start at any address. */
typedef float Float32 __attribute__((aligned(1), may_alias));
typedef uint16_t Bits16 __attribute__((aligned(1), may_alias));
typedef uint32_t Bits32 __attribute__((aligned(1), may_alias));

INLINE float convert_bits(uint32_t bits) {
    float value;
    memcpy(&value, &bits, sizeof value);
    return value;
}

/* Ordered like the magnitudes, with NaN above infinity. */
INLINE int32_t get_magnitude_bits(float value) {
    int32_t bits;
    memcpy(&bits, &value, sizeof bits);
    return bits & INT32_MAX;
}

/* Runs `statement` for each group. A constant `size` keeps a whole group in registers. */
#define FOR_EACH_GROUP(value_count, statement) FOR_EACH_GROUP_FROM(0, value_count, statement)
#define FOR_EACH_GROUP_FROM(first, value_count, statement)                   \
    for (Py_ssize_t start = first; start < (value_count); start += GROUP_SIZE) { \
        const int size = (int)Py_MIN((value_count) - start, GROUP_SIZE);     \
        if (size == GROUP_SIZE) {                                            \
            const int size = GROUP_SIZE;                                     \
            statement;                                                       \
        } else                                                               \
            statement;                                                       \
    }
