package lab

import (
	"context"
	"fmt"
	"io"
	"log"
	"log/slog"
	"net"
	"net/http"
	"os"
	"strconv"
	"syscall"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/config"
)

// TestMain lets the test binary stand in for causeway, with nodes that only
// echo, so that these tests see the lab's network and not the cluster's detours.
func TestMain(m *testing.M) {
	switch args := append(os.Args[1:], ""); args[0] {
	case "lab":
		if err := Supervise(context.Background(), args[3], slog.Default()); err != nil {
			log.Fatal(err)
		}
	case "manager", "server", "gateway":
		log.Fatal(echoNode(cluster.Role(args[0]), args[2]))
	case "up": // a process that owns a lab and can be killed
		if _, err := Up(context.Background(), Options{Dir: args[1]}); err != nil {
			log.Fatal(err)
		}
		fmt.Println("up")
		time.Sleep(time.Hour)
	default:
		os.Exit(m.Run())
	}
}

func echoNode(role cluster.Role, path string) error {
	settings, err := config.LoadNode(path, role)
	if err != nil {
		return err
	}
	_, port, _ := net.SplitHostPort(settings.Address)
	stream, err := net.Listen("tcp", settings.Address)
	if err != nil {
		return err
	}
	go func() {
		for conn, err := stream.Accept(); err == nil; conn, err = stream.Accept() {
			go func() {
				_, _ = io.Copy(io.Discard, conn)
				_ = conn.Close()
			}()
		}
	}()
	packets, err := net.ListenPacket("udp", settings.Address)
	if err != nil {
		return err
	}
	number := func(r *http.Request, name string) int {
		n, _ := strconv.Atoi(r.FormValue(name))
		return n
	}
	http.HandleFunc("/", func(http.ResponseWriter, *http.Request) {})
	// /stream sends bytes over TCP, and waits until all were read.
	http.HandleFunc("/stream", func(w http.ResponseWriter, r *http.Request) {
		dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: settings.SourceIP.AsSlice()}, Timeout: 30 * time.Second}
		conn, err := dialer.Dial("tcp", net.JoinHostPort(r.FormValue("to"), port))
		if err == nil {
			_, _ = conn.Write(make([]byte, number(r, "bytes")))
			_ = conn.(*net.TCPConn).CloseWrite()
			_, err = io.Copy(io.Discard, conn)
			_ = conn.Close()
		}
		_, _ = fmt.Fprint(w, err)
	})
	// /send sends one datagram. Loopback has delivered or dropped it by the time the call returns.
	http.HandleFunc("/send", func(w http.ResponseWriter, r *http.Request) {
		to, _ := net.ResolveUDPAddr("udp", net.JoinHostPort(r.FormValue("to"), port))
		_, err := packets.WriteTo(make([]byte, number(r, "bytes")), to)
		_, _ = fmt.Fprint(w, err)
	})
	// /take reports whether a datagram is waiting.
	http.HandleFunc("/take", func(w http.ResponseWriter, _ *http.Request) {
		raw, _ := packets.(*net.UDPConn).SyscallConn()
		_ = raw.Control(func(fd uintptr) {
			_, err := syscall.Read(int(fd), make([]byte, 1))
			_, _ = fmt.Fprint(w, err == nil)
		})
	})
	health, err := net.FileListener(os.NewFile(3, "health"))
	if err != nil {
		return err
	}
	return http.Serve(health, nil)
}
