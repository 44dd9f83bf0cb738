# Loading a table from files
