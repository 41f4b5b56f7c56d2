package eager

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"io"
	"math/big"
	"net"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/base/nap"
)

// BenchmarkQuietLinks is the least that a job behind an agent can cost both ends: its messages on one of thousands of links, and nothing else.
// Each figure is processor time. See journal/where-a-workers-time-goes.md.
func BenchmarkQuietLinks(b *testing.B) {
	const links, jobsPerMs = 3125, 7
	public, private, _ := ed25519.GenerateKey(nil)
	certificate, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{SerialNumber: big.NewInt(1)}, new(x509.Certificate), public, private)
	insist(err)
	config := &tls.Config{InsecureSkipVerify: true, Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: private}}} //nolint:gosec // both ends are here
	poller, err := NewPoller(b.Context())
	insist(err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	insist(err)
	defer listener.Close()
	alarm, err := nap.NewAlarm()
	insist(err)
	defer alarm.Close()

	var jobs sync.WaitGroup
	workers := make([]chan []uint16, links)
	for i := range workers {
		workers[i] = make(chan []uint16, 1)
		defer close(workers[i])
		near, err := net.Dial("tcp", listener.Addr().String())
		insist(err)
		far, err := listener.Accept()
		insist(err)
		go answerAsAsked(poller, far, config)
		socket, err := New(near)
		insist(err)
		link := tls.Client(socket, config)
		insist(link.Handshake())
		go func() {
			defer socket.Close()
			room := make([]byte, 2048)
			for answers := range workers[i] {
				socket.HoldAcks()
				for _, size := range answers {
					binary.BigEndian.PutUint16(room, size)
					_, sent := link.Write(room[:64])
					_, read := io.ReadFull(link, room[:size])
					insist(errors.Join(sent, read))
				}
				jobs.Done()
			}
		}()
	}
	for _, answers := range [][]uint16{{1700, 9}, {1700, 0}} {
		b.Run(map[uint16]string{9: "release", 0: "drop"}[answers[1]], func(b *testing.B) {
			before, began := processorTime(), time.Now()
			for n := range b.N {
				if early := time.Duration(n/jobsPerMs)*time.Millisecond - time.Since(began); early > 0 {
					alarm.Sleep(early)
				}
				jobs.Add(1)
				workers[n%links] <- answers
			}
			jobs.Wait()
			b.ReportMetric(float64((processorTime()-before).Microseconds())/float64(b.N), "µs/job")
		})
	}
}

// answerAsAsked gives each message as many bytes as it names.
func answerAsAsked(poller *Poller, conn net.Conn, config *tls.Config) {
	socket, err := New(conn)
	insist(err)
	link, room := tls.Server(socket, config), make([]byte, 2048)
	insist(link.Handshake())
	poller.Add(socket, func() (over bool) {
		for {
			if _, err := link.Read(room); errors.Is(err, ErrLater) {
				return false
			} else if err != nil {
				socket.Close()
				return true
			}
			if size := binary.BigEndian.Uint16(room); size == 0 {
				socket.AckNow()
			} else {
				_, _ = link.Write(room[:size]) // the next read fails too
			}
		}
	})
}

func insist(err error) {
	if err != nil {
		panic(err)
	}
}

func processorTime() time.Duration {
	var u syscall.Rusage
	insist(syscall.Getrusage(syscall.RUSAGE_SELF, &u))
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}
