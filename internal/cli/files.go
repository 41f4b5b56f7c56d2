package cli

import (
	"fmt"
	"io"
	"os"
)

func exists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}

func refuseExisting(path string) error {
	if exists(path) {
		return fmt.Errorf("%s exists; choose another name", path)
	}
	return nil
}

// openInput takes a dash for standard input.
func openInput(path string) (io.ReadCloser, error) {
	if path == "-" {
		return io.NopCloser(os.Stdin), nil
	}
	return os.Open(path)
}
