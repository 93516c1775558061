// Command s3server serves the S3 bucket "lineal" from memory, with a delay, for scripts/bench-archive.sh.
package main

import (
	"flag"
	"log"
	"net/http"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
)

func main() {
	address := flag.String("listen", "127.0.0.1:9000", "address of the server")
	delay := flag.Duration("delay", 30*time.Millisecond, "delay of each request")
	flag.Parse()
	objects := s3mem.New()
	if err := objects.CreateBucket("lineal"); err != nil {
		log.Fatal(err)
	}
	handler := gofakes3.New(objects).Server()
	log.Fatal(http.ListenAndServe(*address, http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		time.Sleep(*delay)
		handler.ServeHTTP(response, request)
	})))
}
