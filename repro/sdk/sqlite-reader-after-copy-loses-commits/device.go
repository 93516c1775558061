// The offline device commits in two phases, each after a line of input, and closes after a third line.
package main

import (
	"bufio"
	"encoding/json"
	"fmt"
	"log"
	"os"

	"github.com/wistera/lineal/client"
)

func main() {
	var parameters struct {
		Path      string
		ReadsFile bool
	}
	if err := json.Unmarshal([]byte(os.Args[1]), &parameters); err != nil {
		log.Fatal(err)
	}
	store, err := client.Open(client.Options{StoreID: "crew", Storage: client.SQLite(parameters.Path)})
	if err != nil {
		fmt.Printf(`{"kind":"opened","error":%q}`+"\n", err)
		return
	}
	fmt.Printf(`{"kind":"opened","count":%d}`+"\n", store.Status().PendingCount)
	input, count := bufio.NewScanner(os.Stdin), 0
	for phase, commitCount := range []int{10, 100} {
		input.Scan()
		for range commitCount {
			if _, err := store.Commit(client.Event{Type: "note", Data: []byte("1")}); err == nil {
				count++
			}
		}
		if parameters.ReadsFile {
			if _, err := os.ReadFile(parameters.Path); err != nil {
				log.Fatal(err)
			}
		}
		fmt.Printf(`{"kind":"phase %d","count":%d}`+"\n", phase, count)
	}
	input.Scan()
	log.Print(store.Close())
	fmt.Println(`{"kind":"closed"}`)
}
