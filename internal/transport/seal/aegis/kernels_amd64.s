//go:build !purego

// No branch and no address depends on a key or on the text.
//
//	Y0 to Y7  the state: Yi has V[i,0] and V[i,1]
//	M0, M1    the two halves of the text
//	Z0, Z1    those of the key stream

#include "go_asm.h"
#include "textflag.h"

#define M0 Y8
#define M1 Y9
#define Z0 Y10
#define Z1 Y11
#define T  Y12
#define U  Y13

DATA c0<>+0(SB)/8, $0x0d08050302010100
DATA c0<>+8(SB)/8, $0x6279e99059372215
GLOBL c0<>(SB), RODATA|NOPTR, $16

DATA c1<>+0(SB)/8, $0xf12fc26d55183ddb
DATA c1<>+8(SB)/8, $0xdd28b57342311120
GLOBL c1<>(SB), RODATA|NOPTR, $16

// Each lane's context is its number, and the last lane's.
DATA contexts<>+0(SB)/8, $0x0100
DATA contexts<>+8(SB)/8, $0
DATA contexts<>+16(SB)/8, $0x0101
DATA contexts<>+24(SB)/8, $0
GLOBL contexts<>(SB), RODATA|NOPTR, $32

#define LOAD(s) \
	VMOVDQU 0(s), Y0; VMOVDQU 32(s), Y1; VMOVDQU 64(s), Y2; VMOVDQU 96(s), Y3; \
	VMOVDQU 128(s), Y4; VMOVDQU 160(s), Y5; VMOVDQU 192(s), Y6; VMOVDQU 224(s), Y7

#define STORE(s) \
	VMOVDQU Y0, 0(s); VMOVDQU Y1, 32(s); VMOVDQU Y2, 64(s); VMOVDQU Y3, 96(s); \
	VMOVDQU Y4, 128(s); VMOVDQU Y5, 160(s); VMOVDQU Y6, 192(s); VMOVDQU Y7, 224(s)

// UPDATE takes in M0 and M1. A round ends by adding its key, so they can be added after it, which need not wait for them.
#define UPDATE \
	VAESENC Y0, Y7, T;  \
	VAESENC Y7, Y6, Y7; \
	VAESENC Y6, Y5, Y6; \
	VAESENC Y5, Y4, Y5; \
	VAESENC Y4, Y3, Y4; \
	VAESENC Y3, Y2, Y3; \
	VAESENC Y2, Y1, Y2; \
	VAESENC Y1, Y0, Y1; \
	VPXOR   M0, T, Y0;  \
	VPXOR   M1, Y4, Y4

// UPDATE_KNOWN is UPDATE for a text that does not come from the state. Y0 and Y4 then each wait for one sum, and for no round of their own.
#define UPDATE_KNOWN \
	VAESENC M0, Y7, T;  \
	VAESENC Y7, Y6, Y7; \
	VAESENC Y6, Y5, Y6; \
	VAESENC Y5, Y4, Y5; \
	VAESENC M1, Y3, U;  \
	VAESENC Y3, Y2, Y3; \
	VAESENC Y2, Y1, Y2; \
	VAESENC Y1, Y0, Y1; \
	VPXOR   T, Y0, Y0;  \
	VPXOR   U, Y4, Y4

#define KEY_STREAM \
	VPAND Y2, Y3, Z0; VPXOR Y1, Z0, Z0; VPXOR Y6, Z0, Z0; \
	VPAND Y6, Y7, Z1; VPXOR Y2, Z1, Z1; VPXOR Y5, Z1, Z1

// The input or the output is often in no cache. A prefetch beyond either's end does no harm.
#define AHEAD 2048
#define ADVANCE \
	PREFETCHT0 AHEAD(SI);       \
	ADDQ       $const_rate, SI; \
	ADDQ       $const_rate, DI; \
	SUBQ       $const_rate, CX
#define NEXT PREFETCHT0 AHEAD(DI); ADVANCE

// func initialize(s *state, key *Key, nonce *Nonce)
TEXT ·initialize(SB), NOSPLIT, $0-24
	MOVQ           s+0(FP), AX
	MOVQ           key+8(FP), BX
	MOVQ           nonce+16(FP), DX
	VBROADCASTI128 (DX), M0
	VBROADCASTI128 (BX), M1
	VBROADCASTI128 c1<>(SB), Y1
	VBROADCASTI128 c0<>(SB), Y2
	VPXOR          M0, M1, Y0
	VMOVDQA        Y1, Y3
	VMOVDQA        Y0, Y4
	VPXOR          Y2, M1, Y5
	VPXOR          Y1, M1, Y6
	VMOVDQA        Y5, Y7
	MOVQ           $10, CX

loop:
	VPXOR contexts<>(SB), Y3, Y3
	VPXOR contexts<>(SB), Y7, Y7
	UPDATE
	DECQ  CX
	JNZ   loop

	STORE(AX)
	VZEROUPPER
	RET

// func absorbBlocks(s *state, src *byte, n int)
TEXT ·absorbBlocks(SB), NOSPLIT, $0-24
	MOVQ s+0(FP), AX
	MOVQ src+8(FP), SI
	MOVQ n+16(FP), CX
	LOAD(AX)

loop:
	VMOVDQU 0(SI), M0
	VMOVDQU 32(SI), M1
	UPDATE_KNOWN
	PREFETCHT0 AHEAD(SI)
	ADDQ    $const_rate, SI
	SUBQ    $const_rate, CX
	JG      loop

	STORE(AX)
	VZEROUPPER
	RET

// ENCRYPT leaves the next block's cipher text in Z0 and Z1.
#define ENCRYPT \
	VMOVDQU 0(SI), M0;  \
	VMOVDQU 32(SI), M1; \
	KEY_STREAM;         \
	UPDATE_KNOWN;       \
	VPXOR   M0, Z0, Z0; \
	VPXOR   M1, Z1, Z1

// func encryptBlocks(s *state, dst, src *byte, n int)
TEXT ·encryptBlocks(SB), NOSPLIT, $0-32
	MOVQ s+0(FP), AX
	MOVQ dst+8(FP), DI
	MOVQ src+16(FP), SI
	MOVQ n+24(FP), CX
	LOAD(AX)

loop:
	ENCRYPT
	VMOVDQU Z0, 0(DI)
	VMOVDQU Z1, 32(DI)
	NEXT
	JG      loop

	STORE(AX)
	VZEROUPPER
	RET

// func streamBlocks(s *state, dst, src *byte, n int)
TEXT ·streamBlocks(SB), NOSPLIT, $0-32
	MOVQ s+0(FP), AX
	MOVQ dst+8(FP), DI
	MOVQ src+16(FP), SI
	MOVQ n+24(FP), CX
	LOAD(AX)

loop:
	ENCRYPT
	VMOVNTDQ     X10, 0(DI)  // the low half of Z0
	VEXTRACTI128 $1, Z0, X10
	VMOVNTDQ     X10, 16(DI)
	VMOVNTDQ     X11, 32(DI) // and of Z1
	VEXTRACTI128 $1, Z1, X11
	VMOVNTDQ     X11, 48(DI)
	ADVANCE
	JG           loop

	STORE(AX)
	VZEROUPPER
	RET

// func endStream(dst *byte, tag *[16]byte)
TEXT ·endStream(SB), NOSPLIT, $0-16
	MOVQ     dst+0(FP), DI
	MOVQ     tag+8(FP), SI
	VMOVDQU  (SI), X0
	VMOVNTDQ X0, (DI)
	SFENCE
	RET

// func decryptBlocks(s *state, dst, src *byte, n int)
TEXT ·decryptBlocks(SB), NOSPLIT, $0-32
	MOVQ s+0(FP), AX
	MOVQ dst+8(FP), DI
	MOVQ src+16(FP), SI
	MOVQ n+24(FP), CX
	LOAD(AX)

loop:
	KEY_STREAM
	VPXOR   0(SI), Z0, M0
	VPXOR   32(SI), Z1, M1
	UPDATE
	VMOVDQU M0, 0(DI)
	VMOVDQU M1, 32(DI)
	NEXT
	JG      loop

	STORE(AX)
	VZEROUPPER
	RET

// func finish(s *state, tag *[16]byte, lengths [16]byte)
TEXT ·finish(SB), NOSPLIT, $0-32
	MOVQ           s+0(FP), AX
	MOVQ           tag+8(FP), DI
	LEAQ           lengths+16(FP), BX
	LOAD(AX)
	VBROADCASTI128 (BX), M0
	VPXOR          Y2, M0, M0
	VMOVDQA        M0, M1
	MOVQ           $7, CX

loop:
	UPDATE
	DECQ CX
	JNZ  loop

	VPXOR        Y1, Y0, Y0
	VPXOR        Y3, Y2, Y2
	VPXOR        Y5, Y4, Y4
	VPXOR        Y2, Y0, Y0
	VPXOR        Y6, Y4, Y4
	VPXOR        Y4, Y0, Y0
	VEXTRACTI128 $1, Y0, X1
	VPXOR        X1, X0, X0
	VMOVDQU      X0, (DI)
	VZEROUPPER
	RET
