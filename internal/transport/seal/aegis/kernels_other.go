//go:build !amd64 || purego

package aegis

const unusable = "aegis: this build has no kernels, so Usable is false"

func initialize(*state, *Key, *Nonce)         { panic(unusable) }
func absorbBlocks(*state, *byte, int)         { panic(unusable) }
func encryptBlocks(*state, *byte, *byte, int) { panic(unusable) }
func streamBlocks(*state, *byte, *byte, int)  { panic(unusable) }
func endStream(*byte, *[TagSize]byte)         { panic(unusable) }
func decryptBlocks(*state, *byte, *byte, int) { panic(unusable) }
func finish(*state, *[TagSize]byte, [16]byte) { panic(unusable) }
