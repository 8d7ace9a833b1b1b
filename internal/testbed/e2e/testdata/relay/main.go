// Relay passes the connections to its first address on to its second. It gives a client outside Wine a Windows user.
package main

import (
	"io"
	"log"
	"net"
	"os"
)

func main() {
	l, err := net.Listen("tcp", os.Args[1])
	for err == nil {
		var from net.Conn
		from, err = l.Accept()
		if err == nil {
			go relay(from)
		}
	}
	log.Fatal(err)
}

func relay(from net.Conn) {
	defer from.Close()
	to, err := net.Dial("tcp", os.Args[2])
	if err != nil {
		return
	}
	go func() {
		io.Copy(to, from)
		to.Close()
	}()
	io.Copy(from, to)
}
