// The loops of AES-GCM, for a vector of any width. kernels256_amd64.s and kernels512_amd64.s each name their registers
// and instructions, and include this. kernels_amd64.go says what each function does.
//
// No branch and no address depends on a key or on the text. Each lane of a vector is one block.
//
//	V0 to V7           blocks on their way through AES
//	LOW, MIDDLE, HIGH  the three parts of a sum of products, not yet reduced
//	SUM                the hash so far in its first lane, which is XSUM, and zeros in the others
//	COUNTER            the next counter blocks, byte-reversed so that they can be added to
//	T0, T1, KEY        scratch
//	AX                 the cipher
//	SI, DI, DX         the input, the output, and what is hashed
//	CX                 the bytes that are left

#define STRIDE (const_strideVectors*WIDTH)

// POWERS_END is the offset, in either table, of the zeros that follow the hash key's first power.
#define POWERS_END (const_maxPowers*16)

#define LOAD_KEY(round) BROADCAST (wide_keys+16*round)(AX), KEY

// FIRST_COUNTERS takes the address of a counter block.
#define FIRST_COUNTERS(block) \
	BROADCAST (block), COUNTER;               \
	VPSHUFB   ·reverse(SB), COUNTER, COUNTER; \
	VPADDD    ·laneNumbers(SB), COUNTER, COUNTER

// FIRST puts the next counter blocks in v, and adds the first round key, which is in KEY.
#define FIRST(v) \
	VPSHUFB ·reverse(SB), COUNTER, v; \
	VPADDD  STEP, COUNTER, COUNTER;   \
	XOR     KEY, v, v

#define ROUND_OF_ONE(round) \
	LOAD_KEY(round); \
	VAESENC KEY, V0, V0

#define ROUND_OF_EIGHT(round) \
	LOAD_KEY(round); \
	VAESENC KEY, V0, V0; VAESENC KEY, V1, V1; VAESENC KEY, V2, V2; VAESENC KEY, V3, V3; \
	VAESENC KEY, V4, V4; VAESENC KEY, V5, V5; VAESENC KEY, V6, V6; VAESENC KEY, V7, V7

// LAST ends AES, and writes vector i of the output. The round ends with an XOR of its key, so the input joins that.
#define LAST(v, i) \
	XOR         (i*WIDTH)(SI), KEY, T0; \
	VAESENCLAST T0, v, v;               \
	MOVE        v, (i*WIDTH)(DI)

// AHEAD asks for a cache line of later input, and of later output: a body is opened into memory that no cache has.
// A prefetch never faults.
#define AHEAD(line) PREFETCHT0 (2048+64*line)(SI); PREFETCHT0 (2048+64*line)(DI)

#define CLEAR_PRODUCTS \
	XOR LOW, LOW, LOW; XOR MIDDLE, MIDDLE, MIDDLE; XOR HIGH, HIGH, HIGH

// LOAD_BLOCKS puts vector i of what is hashed in T0.
#define LOAD_BLOCKS(i) \
	MOVE    (i*WIDTH)(DX), T0; \
	VPSHUFB ·reverse(SB), T0, T0

// PRODUCT adds T0 times the vector of powers at an offset from AX. MIDDLE gets Karatsuba's product of the halves' sums.
#define PRODUCT(at) \
	VPSHUFD    $0x4e, T0, T1;                        \
	XOR        T0, T1, T1;                           \
	VPCLMULQDQ $0x00, (wide_powers+at)(AX), T0, KEY; \
	VPCLMULQDQ $0x11, (wide_powers+at)(AX), T0, T0;  \
	VPCLMULQDQ $0x00, (wide_halves+at)(AX), T1, T1;  \
	XOR        KEY, LOW, LOW;                        \
	XOR        T0, HIGH, HIGH;                       \
	XOR        T1, MIDDLE, MIDDLE

// STRIDE_PRODUCT is PRODUCT for vector i of a whole stride.
#define STRIDE_PRODUCT(i) PRODUCT(POWERS_END-STRIDE+i*WIDTH)

// FOLD adds from, divided by x^64, to into.
#define FOLD(from, into) \
	VPCLMULQDQ $0x00, ·modulus(SB), from, T0; \
	VPSHUFD    $0x4e, from, from;             \
	XOR_BOTH(T0, from, into)

// REDUCE turns the products into SUM.
#define REDUCE \
	XOR_BOTH(LOW, HIGH, MIDDLE); \
	FOLD(LOW, MIDDLE);           \
	FOLD(MIDDLE, HIGH);          \
	SUM_LANES_OF_HIGH

// func count(w *wide, counter *[16]byte, dst, src *byte, n int)
TEXT COUNT(SB), NOSPLIT, $0-40
	MOVQ w+0(FP), AX
	MOVQ counter+8(FP), BX
	MOVQ dst+16(FP), DI
	MOVQ src+24(FP), SI
	MOVQ n+32(FP), CX
	FIRST_COUNTERS(BX)

loop:
	LOAD_KEY(0); FIRST(V0)
	ROUND_OF_ONE(1); ROUND_OF_ONE(2); ROUND_OF_ONE(3)
	ROUND_OF_ONE(4); ROUND_OF_ONE(5); ROUND_OF_ONE(6)
	ROUND_OF_ONE(7); ROUND_OF_ONE(8); ROUND_OF_ONE(9)
	LOAD_KEY(10); LAST(V0, 0)
	ADDQ $WIDTH, SI
	ADDQ $WIDTH, DI
	SUBQ $WIDTH, CX
	JGT  loop

	VZEROUPPER
	RET

// func hash(w *wide, sum *element, src *byte, n int)
TEXT HASH(SB), NOSPLIT, $0-32
	MOVQ    w+0(FP), AX
	MOVQ    sum+8(FP), R8
	MOVQ    src+16(FP), DX
	MOVQ    n+24(FP), CX
	VMOVDQU (R8), XSUM
	CLEAR_PRODUCTS

	// The first of k blocks takes the kth power, and the last the first. Lanes beyond the last take zeros.
	LEAQ 15(CX), BX
	ANDQ $-16, BX
	SUBQ BX, AX

loop:
	LOAD_BLOCKS(0)
	XOR  SUM, T0, T0
	XOR  SUM, SUM, SUM // it joins the first block alone
	PRODUCT(POWERS_END)
	ADDQ $WIDTH, AX
	ADDQ $WIDTH, DX
	SUBQ $WIDTH, CX
	JGT  loop

	REDUCE
	VMOVDQU XSUM, (R8)
	VZEROUPPER
	RET

// func countAndHash(w *wide, counter *[16]byte, sum *element, dst, src, hashed *byte, n int)
TEXT COUNT_AND_HASH(SB), NOSPLIT, $0-56
	MOVQ    w+0(FP), AX
	MOVQ    counter+8(FP), BX
	MOVQ    sum+16(FP), R8
	MOVQ    dst+24(FP), DI
	MOVQ    src+32(FP), SI
	MOVQ    hashed+40(FP), DX
	MOVQ    n+48(FP), CX
	VMOVDQU (R8), XSUM
	FIRST_COUNTERS(BX)

loop:
	STRIDE_AHEAD
	LOAD_KEY(0)
	FIRST(V0); FIRST(V1); FIRST(V2); FIRST(V3); FIRST(V4); FIRST(V5); FIRST(V6); FIRST(V7)
	CLEAR_PRODUCTS
	ROUND_OF_EIGHT(1); LOAD_BLOCKS(1); STRIDE_PRODUCT(1)
	ROUND_OF_EIGHT(2); LOAD_BLOCKS(2); STRIDE_PRODUCT(2)
	ROUND_OF_EIGHT(3); LOAD_BLOCKS(3); STRIDE_PRODUCT(3)
	ROUND_OF_EIGHT(4); LOAD_BLOCKS(4); STRIDE_PRODUCT(4)
	ROUND_OF_EIGHT(5); LOAD_BLOCKS(5); STRIDE_PRODUCT(5)
	ROUND_OF_EIGHT(6); LOAD_BLOCKS(6); STRIDE_PRODUCT(6)
	ROUND_OF_EIGHT(7); LOAD_BLOCKS(7); STRIDE_PRODUCT(7)

	// The first vector comes last, since only it waits for the stride before.
	ROUND_OF_EIGHT(8); LOAD_BLOCKS(0); XOR SUM, T0, T0; STRIDE_PRODUCT(0)
	ROUND_OF_EIGHT(9); REDUCE
	LOAD_KEY(10)
	LAST(V0, 0); LAST(V1, 1); LAST(V2, 2); LAST(V3, 3); LAST(V4, 4); LAST(V5, 5); LAST(V6, 6); LAST(V7, 7)
	ADDQ $STRIDE, SI
	ADDQ $STRIDE, DI
	ADDQ $STRIDE, DX
	SUBQ $STRIDE, CX
	JGT  loop

	VMOVDQU XSUM, (R8)
	VZEROUPPER
	RET
