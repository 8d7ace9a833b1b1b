package rawio

// TCPRTOMax is Linux's TCP_RTO_MAX_MS, which kernels before 6.15 refuse. It takes nothing under a second.
const TCPRTOMax = 44
