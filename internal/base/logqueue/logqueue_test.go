package logqueue

import (
	"fmt"
	"io"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
)

func text(out io.Writer) slog.Handler { return slog.NewTextHandler(out, nil) }

func TestAStalledReaderCostsOnlyLinesAndIsToldHowMany(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		log, flush := New(writer, text)
		log.Info("a line")
		synctest.Wait() // it is being written, and has left the queue
		for range maxLines + 7 {
			log.Info("a line")
		}
		go func() {
			flush()
			_ = writer.Close()
		}()
		all, _ := io.ReadAll(reader)
		if got := strings.Count(string(all), "a line"); got != maxLines+1 || !strings.Contains(string(all), fmt.Sprint("lines=", 7)) {
			t.Errorf("got %d lines, which begin:\n%.400s", got, all)
		}
	})
}

func TestTheEndDoesNotWaitForAStalledReader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		log, flush := New(writer, text)
		log.Info("the last line")
		flush()
		if line, _ := reader.Read(make([]byte, 1000)); line == 0 {
			t.Error("the line was not still waiting")
		}
	})
}
