package main

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestArgumentsAndVariablesMustBeUTF8(t *testing.T) {
	f := startClientFixture(t, nil)
	f.requireFailure("argument 4 is not UTF-8", "", "push", "crew", "--type=t", "--data=\"caf\xe9\"")
	f.requireFailure("argument 3 is not UTF-8", "", "admin", "delete-store", "m\xfcller", "--yes")
	f.requireStored("crew", "")

	response, err := http.Post(f.URL(0)+"/v1/stores/crew/outcomes", "application/json", strings.NewReader("{\"client_id\":\"cli\",\"ids\":[\"m\xfcller\"]}"))
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Contains(t, string(body), "not UTF-8")

	command := f.newCommand("token", "--all-stores")
	command.Env = append(command.Env, "OTHER=\xff", "LINEAL_JWT_SECRET=\xff"+rightsSecret)
	output, err := command.CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "LINEAL_JWT_SECRET is not UTF-8")
	require.NotContains(t, string(output), rightsSecret)
}
