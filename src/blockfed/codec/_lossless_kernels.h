/* The loops of the lossless encoding. _lossless.c includes this file once for each instruction set,
 * with WIDTH (the lanes of one vector), TARGET, NAME and the primitives defined.
 */
#define VECTOR_COUNT (LANE_COUNT / WIDTH)
#define Bytes NAME(Bytes)
#define Words NAME(Words)
#define Integers NAME(Integers)
#define Floats NAME(Floats)
#define KERNEL TARGET static inline __attribute__((always_inline))
#define FOR_EACH_VECTOR(v) _Pragma("GCC unroll 4") for (int v = 0; v < VECTOR_COUNT; v++)
#define FOR_EACH_ROW(row) _Pragma("GCC unroll 8") for (int row = 0; row < ROW_COUNT; row++)
/* A comparison has all bits set in the lanes where it holds. */
#define IS_GREATER(left, right) ((Words)((Integers)(left) > (Integers)(right)))
#define IS_EQUAL(left, right) ((Words)((left) == (right)))
#define SELECT(mask, if_set, if_clear) (((mask) & (if_set)) | (~(mask) & (if_clear)))
#define SPLAT(value) ((Words){0} + (uint32_t)(value))

/* Unaligned, and permitted to alias any type. */
typedef int8_t Bytes __attribute__((vector_size(4 * WIDTH), aligned(1), may_alias));
typedef uint32_t Words __attribute__((vector_size(4 * WIDTH), aligned(1), may_alias));
typedef int32_t Integers __attribute__((vector_size(4 * WIDTH), aligned(1), may_alias));
typedef float Floats __attribute__((vector_size(4 * WIDTH), aligned(1), may_alias));

KERNEL Words NAME(keep_top_bits)(Words words, Words bit_counts) {
    return words & ~SHIFT_RIGHT(SPLAT(UINT32_MAX), bit_counts);
}

KERNEL Words NAME(get_widths)(Words codes, Words base_widths) {
    Words widths = base_widths + MAXIMUM(codes, SPLAT(FIRST_ODD_CODE)) - FIRST_ODD_CODE;
    return SELECT(IS_EQUAL(codes, RAW_CODE), SPLAT(32), widths & ~IS_EQUAL(codes, ZERO_CODE));
}

KERNEL Floats NAME(get_units)(Words exponents) { return (Floats)((exponents - 31) << 23); }

/* One byte for each of a lane's four even or four odd rows, so that one operation serves four rows. */
typedef struct {
    Words widths, is_odd, is_raw; /* a flag is the top bit of its byte */
} NAME(RowFormats);

KERNEL NAME(RowFormats) NAME(get_row_formats)(Words packed_codes, Bytes base_widths) {
    Bytes codes = (Bytes)(packed_codes & 0x0F0F0F0F), is_odd = codes > SHORT_CODE, is_raw = codes == RAW_CODE;
    Bytes widths = (base_widths - 1 + codes + is_odd) & (codes > ZERO_CODE); /* as in `get_widths` */
    return (NAME(RowFormats)){(Words)SELECT(is_raw, 32, widths), (Words)is_odd & 0x80808080, (Words)is_raw};
}

/* Decodes one group into the `results` of `decode_groups`. Returns the next word. */
KERNEL const uint8_t *NAME(decode_group)(const Header *header, const uint8_t *cursor, Words *last_words,
                                         Words *counts, int results, float weight,
                                         const Floats *addends, Floats *sums, Floats *squares) {
    NAME(RowFormats) formats[2][VECTOR_COUNT];
    Floats units[VECTOR_COUNT];
    FOR_EACH_VECTOR(v) {
        Words offsets = SPLAT(header->offsets) >> ((const Words *)OFFSET_SHIFTS)[v] & MAX_OFFSET;
        Words codes = ((const Words *)(header + 1))[v];
        Bytes base_widths = (Bytes)COPY_BYTE(header->base_width - offsets, 0, UINT32_MAX);
        formats[0][v] = NAME(get_row_formats)(codes, base_widths);
        formats[1][v] = NAME(get_row_formats)(codes >> 4, base_widths);
        units[v] = NAME(get_units)(header->exponent - offsets);
    }
    FOR_EACH_ROW(row) {
        __builtin_prefetch((const void *)((uintptr_t)cursor + PREFETCH_BYTES));
        if (results & SUMS) __builtin_prefetch((const void *)((uintptr_t)addends + row * ROW_BYTES + PREFETCH_BYTES));
        FOR_EACH_VECTOR(v) {
            NAME(RowFormats) format = formats[row % 2][v];
            Words widths = COPY_BYTE(format.widths, row / 2, LOW_BYTE), remaining = counts[v] - widths;
            Words words = EXPAND(&cursor, remaining, last_words[v]);
            Words bits = SHIFT_LEFT(last_words[v], 32 - counts[v]) | words >> counts[v];
            last_words[v] = words, counts[v] = remaining & 31;
            Words low_bits = SHIFT_RIGHT(COPY_BYTE(format.is_odd, row / 2, TOP_BYTE), widths);
            Words fixed = NAME(keep_top_bits)(bits, widths) | low_bits;
            Floats scaled = __builtin_convertvector((Integers)fixed, Floats) * units[v];
            Floats values = (Floats)SELECT_BY_SIGN(COPY_BYTE(format.is_raw, row / 2, TOP_BYTE), bits, (Words)scaled);
            int index = row * VECTOR_COUNT + v;
            if (results & SUMS) sums[index] = addends[index] + values * weight;
            if (results & SQUARES) squares[index] += values * values;
        }
    }
    return cursor;
}

/* Decodes the next `group_count` groups. With SUMS in `results`, sets `sums` to `addends` plus the values
 * times `weight`. With SQUARES, adds to `decoder->squares`. Returns 0 if the payload is malformed. */
KERNEL int NAME(decode_groups)(Decoder *decoder, size_t group_count, int results, float weight,
                               const Floats *addends, Floats *sums) {
    Words last_words[VECTOR_COUNT], counts[VECTOR_COUNT];
    FOR_EACH_VECTOR(v) {
        last_words[v] = ((Words *)decoder->last_words)[v];
        counts[v] = ((Words *)decoder->counts)[v];
    }
    const uint8_t *bitmap = decoder->bitmap, *headers = decoder->headers;
    const uint8_t *cursor = decoder->cursor, *end = decoder->end;
    size_t index = decoder->group_index, stop = index + group_count;
    Floats squares[GROUP_SIZE / WIDTH];
    if (results & SQUARES) memcpy(squares, decoder->squares, sizeof squares);
    const int stride = results & SUMS ? GROUP_SIZE / WIDTH : 0;
    for (; index < stop; index++, addends += stride, sums += stride) {
        if (!bitmap || !(bitmap[index / 8] >> index % 8 & 1)) {
            /* As in a float32 fold, -0.0 plus 0.0 is 0.0. */
            for (int i = 0; i < stride; i++) sums[i] = addends[i] + 0.0f * weight;
            continue;
        }
        const Header *header = (const Header *)headers;
        headers += HEADER_BYTES;
        __builtin_prefetch((const void *)((uintptr_t)headers + PREFETCH_BYTES / 2));
        if (!is_header_valid(header)) return 0;
        /* A group reads at most MAX_WORD_BYTES, so only the end of a payload needs a copy. */
        uint8_t padded[MAX_WORD_BYTES];
        size_t available = (size_t)(end - cursor);
        const uint8_t *words = cursor;
        if (__builtin_expect(available < MAX_WORD_BYTES, 0))
            words = memcpy(memset(padded, 0, sizeof padded), cursor, available);
        const uint8_t *next = NAME(decode_group)(header, words, last_words, counts, results, weight, addends, sums, squares);
        if ((size_t)(next - words) > available) return 0;
        cursor += next - words;
    }
    if (results & SQUARES) memcpy(decoder->squares, squares, sizeof squares);
    decoder->cursor = cursor, decoder->headers = headers, decoder->group_index = stop;
    FOR_EACH_VECTOR(v) {
        ((Words *)decoder->last_words)[v] = last_words[v];
        ((Words *)decoder->counts)[v] = counts[v];
    }
    return 1;
}

TARGET static int NAME(add_values)(Decoder *decoder, size_t group_count, int results, float weight,
                                   const void *addends, void *sums) {
    if (results == SUMS) return NAME(decode_groups)(decoder, group_count, SUMS, weight, addends, sums);
    if (results == SQUARES) return NAME(decode_groups)(decoder, group_count, SQUARES, weight, addends, sums);
    return NAME(decode_groups)(decoder, group_count, SUMS | SQUARES, weight, addends, sums);
}

KERNEL uint32_t NAME(sum_lanes)(Words words) {
    uint32_t sum = 0;
    for (int lane = 0; lane < WIDTH; lane++) sum += words[lane];
    return sum;
}

/* Prepends one group, which is the reverse of `decode_group`. Returns 0 if every bit is zero. */
TARGET static int NAME(encode_group)(Encoder *encoder, const void *values) {
    const Words *bits = values;
    Words lane_exponents[VECTOR_COUNT], largest = {0};
    FOR_EACH_VECTOR(v) {
        Words magnitudes = {0};
        FOR_EACH_ROW(row) { /* the sign goes to the lowest bit, so that -0.0 is not zero */
            Words words = bits[row * VECTOR_COUNT + v];
            magnitudes = MAXIMUM(magnitudes, words << 1 | words >> 31);
        }
        lane_exponents[v] = (magnitudes >> 24) + 1;
        largest = MAXIMUM(largest, magnitudes);
    }
    uint32_t magnitude = 0;
    for (int lane = 0; lane < WIDTH; lane++) magnitude = Py_MAX(magnitude, largest[lane]);
    if (!magnitude) return 0;
    uint32_t exponent = Py_MIN(Py_MAX((magnitude >> 24) + 1, MIN_EXPONENT), MAX_EXPONENT);

    /* A length is the count of bits of `fixed` down to its lowest set bit, plus the lane's offset. */
    Words fixed[ROW_COUNT][VECTOR_COUNT], lengths[ROW_COUNT][VECTOR_COUNT], offsets[VECTOR_COUNT];
    Words packed_offsets = {0}, totals = {0};
    FOR_EACH_VECTOR(v) {
        offsets[v] = exponent - MAXIMUM(lane_exponents[v], SPLAT(exponent - MAX_OFFSET));
        offsets[v] &= IS_GREATER(offsets[v], SPLAT(0));
        packed_offsets |= offsets[v] << ((const Words *)OFFSET_SHIFTS)[v];
        Floats units = NAME(get_units)(exponent - offsets[v]);
        Floats scales = (Floats)((254u << 23) - (Words)units);
        FOR_EACH_ROW(row) {
            /* The others would overflow int32, and a subnormal's product depends on the FPU's mode. */
            Words words = bits[row * VECTOR_COUNT + v], exponents = words >> 23 & 255;
            Words usable = words & (Words)(exponents - 1 < MAX_EXPONENT - 1);
            Words integers = (Words) __builtin_convertvector((Floats)usable * scales, Integers);
            Floats decoded = __builtin_convertvector((Integers)integers, Floats) * units;
            Words is_exact = IS_EQUAL((Words)decoded, words) & ~IS_EQUAL(words, 0);
            Floats lowest_bits = __builtin_convertvector((Integers)(integers & -integers), Floats);
            Words length = (127 + 32 + offsets[v]) - ((Words)lowest_bits >> 23);
            fixed[row][v] = integers;
            lengths[row][v] = SELECT(is_exact, length, SPLAT(INEXACT_LENGTH));
            totals += is_exact & (length + (1 << 16)); /* the count is in the upper half */
        }
    }
    uint32_t total = NAME(sum_lanes)(totals);
    int base_width = (int)((total & 0xFFFF) / Py_MAX(total >> 16, 1)) - BASE_WIDTH_MARGIN;
    base_width = Py_MIN(Py_MAX(base_width, MAX_OFFSET), MAX_BASE_WIDTH);

    Header *header = (Header *)(encoder->headers -= HEADER_BYTES);
    *header = (Header){(uint8_t)exponent, (uint8_t)base_width, NAME(sum_lanes)(packed_offsets)};
    Words buffers[VECTOR_COUNT], counts[VECTOR_COUNT], packed_codes[VECTOR_COUNT];
    FOR_EACH_VECTOR(v) {
        buffers[v] = ((Words *)encoder->buffers)[v];
        counts[v] = ((Words *)encoder->counts)[v];
        packed_codes[v] = SPLAT(0);
    }
    uint8_t *cursor = encoder->cursor;
    FOR_EACH_ROW(reversed_row) FOR_EACH_VECTOR(reversed_v) {
        int row = ROW_COUNT - 1 - reversed_row, v = VECTOR_COUNT - 1 - reversed_v;
        Words words = bits[row * VECTOR_COUNT + v];
        Words codes = MAXIMUM(lengths[row][v], SPLAT(base_width)) - (uint32_t)base_width + SHORT_CODE;
        Words is_raw = IS_GREATER(codes, SPLAT(RAW_CODE - 1));
        codes = (codes | is_raw) & RAW_CODE & ~IS_EQUAL(words, 0);
        packed_codes[v] = packed_codes[v] << 4 | codes;
        Words widths = NAME(get_widths)(codes, (uint32_t)base_width - offsets[v]);
        Words fields = NAME(keep_top_bits)(SELECT(is_raw, words, fixed[row][v]), widths);
        Words sums = counts[v] + widths, earlier_counts = sums & 31;
        Words full_words = fields << earlier_counts | SHIFT_RIGHT(buffers[v], 32 - counts[v]);
        PREPEND(&cursor, IS_GREATER(sums, SPLAT(31)), full_words);
        buffers[v] = NAME(keep_top_bits)(fields | SHIFT_RIGHT(buffers[v], widths), earlier_counts);
        counts[v] = earlier_counts;
    }
    encoder->cursor = cursor;
    FOR_EACH_VECTOR(v) {
        ((Words *)encoder->buffers)[v] = buffers[v];
        ((Words *)encoder->counts)[v] = counts[v];
        ((Words *)(header + 1))[v] = packed_codes[v];
    }
    return 1;
}

/* Sets one group's `step` to `values - base`. Returns 0 unless `base + step` has the bits of `values`. */
TARGET static int NAME(subtract_group)(void *step, const void *values, const void *base) {
    Words mismatches = {0};
    for (int i = 0; i < ROW_COUNT * VECTOR_COUNT; i++) {
        Floats new_values = ((const Floats *)values)[i], old_values = ((const Floats *)base)[i];
        Floats differences = ((Floats *)step)[i] = new_values - old_values;
        mismatches |= (Words)(old_values + differences) ^ (Words)new_values;
    }
    return !NAME(sum_lanes)(~IS_EQUAL(mismatches, 0));
}

static const Kernels NAME(kernels) = {NAME(add_values), NAME(encode_group), NAME(subtract_group)};

#undef WIDTH
#undef TARGET
#undef NAME
#undef SHIFT_LEFT
#undef SHIFT_RIGHT
#undef MAXIMUM
#undef COPY_BYTE
#undef SELECT_BY_SIGN
#undef EXPAND
#undef PREPEND
