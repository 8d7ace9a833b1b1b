//go:build !purego

#include "go_asm.h"
#include "textflag.h"

#define NAME      ·fold512
#define WIDTH     64
#define MOVE      VMOVDQU64
#define BROADCAST VBROADCASTI32X4
#define XOR       VPXORQ

#define V0      Z0
#define V1      Z1
#define V2      Z2
#define V3      Z3
#define FACTORS Z4
#define T       Z5

#define XOR_BOTH(a, b, into) VPTERNLOGQ $0x96, a, b, into

#define FOUR_AHEAD AHEAD(0); AHEAD(1); AHEAD(2); AHEAD(3)

#include "fold_amd64.h"
