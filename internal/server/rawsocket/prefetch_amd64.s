#include "textflag.h"

// func prefetchRanges(state *writeState)
TEXT ·prefetchRanges(SB), NOSPLIT, $0-8
	MOVQ state+0(FP), SI
	LEAQ 80(SI), DI // The end of the five ranges.

nextRange:
	MOVQ 0(SI), AX
	MOVQ 8(SI), BX
	ADDQ AX, BX
	ANDQ $-64, AX

nextLine:
	PREFETCHT0 (AX)
	ADDQ       $64, AX
	CMPQ       AX, BX
	JB         nextLine
	ADDQ       $16, SI
	CMPQ       SI, DI
	JB         nextRange
	RET
