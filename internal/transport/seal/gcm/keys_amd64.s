//go:build !purego

// What a new key needs, in 128-bit AVX, and the constants of both widths.

#include "go_asm.h"
#include "textflag.h"

// LANES declares a vector with the same 16 bytes in each of its four lanes.
#define LANES(name, low, high) \
	DATA name+0(SB)/8, $low;  DATA name+8(SB)/8, $high;  \
	DATA name+16(SB)/8, $low; DATA name+24(SB)/8, $high; \
	DATA name+32(SB)/8, $low; DATA name+40(SB)/8, $high; \
	DATA name+48(SB)/8, $low; DATA name+56(SB)/8, $high; \
	GLOBL name(SB), RODATA|NOPTR, $64

// The shuffle that reverses the bytes of each block.
LANES(·reverse, 0x08090a0b0c0d0e0f, 0x0001020304050607)

// x^63 + x^62 + x^57: what is left of POLYVAL's modulus in a 64-bit step of Montgomery's reduction.
LANES(·modulus, 0xc200000000000000, 0)

// What takes each counter of a vector to the next vector's.
LANES(·two, 2, 0)
LANES(·four, 4, 0)

// Each lane's own number.
DATA ·laneNumbers+16(SB)/4, $1
DATA ·laneNumbers+32(SB)/4, $2
DATA ·laneNumbers+48(SB)/4, $3
GLOBL ·laneNumbers(SB), RODATA|NOPTR, $64

// ROUND_KEY makes the round key after X0 (FIPS 197, section 5.2). Each word is the XOR of X1 and the old words up to it.
#define ROUND_KEY(constant, round) \
	VAESKEYGENASSIST $constant, X0, X1; \
	VPSHUFD          $0xff, X1, X1;     \
	VPSLLDQ          $4, X0, X2;        \
	VPXOR            X2, X0, X0;        \
	VPSLLDQ          $8, X0, X2;        \
	VPXOR            X2, X0, X0;        \
	VPXOR            X1, X0, X0;        \
	VMOVDQU          X0, (wide_keys+16*round)(AX)

// func expand(w *wide, key *[16]byte)
TEXT ·expand(SB), NOSPLIT, $0-16
	MOVQ    w+0(FP), AX
	MOVQ    key+8(FP), BX
	VMOVDQU (BX), X0
	VMOVDQU X0, wide_keys(AX)
	ROUND_KEY(0x01, 1)
	ROUND_KEY(0x02, 2)
	ROUND_KEY(0x04, 3)
	ROUND_KEY(0x08, 4)
	ROUND_KEY(0x10, 5)
	ROUND_KEY(0x20, 6)
	ROUND_KEY(0x40, 7)
	ROUND_KEY(0x80, 8)
	ROUND_KEY(0x1b, 9)
	ROUND_KEY(0x36, 10)
	RET

// FOLD adds from, divided by x^64, to into.
#define FOLD(from, into) \
	VPCLMULQDQ $0x00, ·modulus(SB), from, X5; \
	VPSHUFD    $0x4e, from, from;             \
	VPXOR      X5, into, into;                \
	VPXOR      from, into, into

// func multiply(product, a, b *element)
TEXT ·multiply(SB), NOSPLIT, $0-24
	MOVQ       product+0(FP), DI
	MOVQ       a+8(FP), AX
	MOVQ       b+16(FP), BX
	VMOVDQU    (AX), X0
	VMOVDQU    (BX), X1
	VPCLMULQDQ $0x00, X0, X1, X2 // low
	VPCLMULQDQ $0x01, X0, X1, X3
	VPCLMULQDQ $0x10, X0, X1, X5
	VPXOR      X5, X3, X3        // middle
	VPCLMULQDQ $0x11, X0, X1, X4 // high
	FOLD(X2, X3)
	FOLD(X3, X4)
	VMOVDQU    X4, (DI)
	RET
